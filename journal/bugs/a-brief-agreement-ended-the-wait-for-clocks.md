# A brief agreement ended the leader's wait for clocks

**Found by** the simulation, on seed 701915 at `2acd9ce1`: "Commit 70 is undated, though most clocks were heard to agree".

**Cause.** A leader of three had just begun to ask for the time. One peer answered and agreed, and 90 ms later its clock jumped. The other peer's first answer came 60 ms after that.
A leader gives such a straggler a second, but the agreement had ended that wait. So the commit in between was undated needlessly.

**Fix.** An agreement no longer ends the stragglers' second. Commits still wait only while there is no time, and no longer than they would have without the agreement.

Waiting anew at every disagreement lost. Beside a dead node, two clocks that are about a second apart would stall commits again and again.
`ClusterClockTest.clocksThatDisagreeAgainAndAgainBesideADeadNodeCostOnlyTheFirstSecond` guards against that.

**The checker was wrong too,** in a case that no seed has met. If the straggler has been silent for five seconds, the commit must be undated: of the clocks heard in the last two seconds, most do not agree.
The checker looked only at each question, so it missed a majority that was lost and back between two of them, and demanded a date.
It now demands the wait in the first 600 ms of a round, agreement or not.

At first it also allowed an undated commit for 250 ms after any answer that was over 200 ms wrong and left no majority of right clocks. A model review found that wider than the promise in both ways.
`Clocks.followAgreement` now allows one only while no majority of the heard clocks is within a second, and so until the very answer that restores it. A date in that span would break the promise.
Removing the allowance would take a leader that waits at each disagreement, which lost above.

**The stricter check then failed seed 2302.** The leader's own clock was set, all three were heard, and a fourth node joined 0.2 s later. Hearing all clocks had ended the wait, so a commit was undated before the new node answered.
Only hearing all of them disagree now ends it early. `ClockExcusesTest.aNodeJoinsJustAfterTheLeadersClockWentWrong` is that seed as a script, and fails without the fix.

**Tests.** `ClockExcusesTest.aClockGoesWrongJustBeforeAStragglerAnswers` has these cases. The first fails with the earlier leader, and the second with the checker of 0.5.0. The last three fail with the 250 ms.
`ClusterClockTest.aBriefAgreementDoesNotEndTheWaitForAStraggler` fails without the fix. The seed passes with the leader's fix alone.
