# A brief agreement ended the leader's wait for clocks

**Found by** the simulation, on seed 701915 at `2acd9ce1`: "Commit 70 is undated, though most clocks were heard to agree".

**Cause.** A leader of three had just begun to ask for the time. One peer answered and agreed, and 90 ms later its clock jumped. The other peer's first answer came 60 ms after that.
A leader gives such a straggler a second, but the agreement had ended that wait. So the commit in between was undated needlessly.

**Fix.** An agreement no longer ends the stragglers' second. Commits still wait only while there is no time, and no longer than they would have without the agreement.

Waiting anew at every disagreement lost. Beside a dead node, two clocks that are about a second apart would stall commits again and again.
`ClusterClockTest.clocksThatDisagreeAgainAndAgainBesideADeadNodeCostOnlyTheFirstSecond` guards against that.

**The checker was wrong too,** in a case that no seed has met. If the straggler has been silent for five seconds, the commit must be undated: of the clocks heard in the last two seconds, most do not agree.
The checker looked only at each question, so it missed a majority that was lost and back between two of them, and demanded a date.
It now allows an undated commit for 250 ms after a wrong answer that leaves no majority. In return it demands the wait in the first 600 ms of a round, agreement or not.

**The stricter check then failed seed 2302.** The leader's own clock was set, all three were heard, and a fourth node joined 0.2 s later. Hearing all clocks had ended the wait, so a commit was undated before the new node answered.
Only hearing all of them disagree now ends it early. That case has no script of its own.

**Tests.** `ClockExcusesTest.aClockGoesWrongJustBeforeAStragglerAnswers` has both cases. The first fails with the earlier leader, and the second with the earlier checker.
`ClusterClockTest.aBriefAgreementDoesNotEndTheWaitForAStraggler` fails without the fix. The seed passes with the leader's fix alone.
