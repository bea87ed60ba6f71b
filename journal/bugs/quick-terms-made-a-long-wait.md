# Several brief terms made the next election wait half a minute

**Found by** the simulation. It came with the back-off of [elections-that-never-end.md](elections-that-never-end.md), and was never released.

**How it showed.** After several leaders in quick succession, the next one fell silent, and the cluster had none for 20 to 30 s.

**Cause.** Every term that had not worked for 3 s doubled the timeouts, even if it ended in a handover or a closed connection, where no timeout had run out.
Followers also waited out their timeout for a leader that had stepped down or restarted, and was itself asking for their votes.

**Fix.** A term doubles the timeouts only if it follows a wait as long as the shortest of them. Other terms add up towards the 3 s that make them short again. A follower whose leader asks for votes stops waiting for it.

**What is meant to stay.** Leaders that each fall silent within 3 s of their election look like leaders with a long first step, so each is waited for about twice as long as the last.
A wait of 20 s now needs one of over 6 s just before it, and five shorter ones before that.

**Tests.** In `PatienceTest`: `handoversDoNotLengthenTheTimeouts`, `timeoutsAreShortAgainAfterSeveralBriefTermsThatWorked`, `timeoutsOutgrowRepeatedOutagesOnlyByALittle` and `aLeaderThatStandsAgainIsNotWaitedFor`.
`leaderLastsAlthoughItsFollowersBeginEachTermWithALongStep` guards the other side. A sweep of steps up to 17 s and round trips up to 4 s always ended with a leader.

**Cost.** In that sweep a long step took up to three more terms to outlast, and nine at most.
