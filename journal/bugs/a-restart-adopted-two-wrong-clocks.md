# A restarted node adopted two wrong clocks of five

**Found by** an independent model tester.

**How it showed.** Two clocks of five were an hour ahead, and a node with a right one was dead. After a few restarts of the leader, all commits were dated an hour ahead, whoever led.

**Cause.** A node took the median for the time reached once it had heard half of its peers. If those were the two wrong ones, the next reading only made a tie, which went to the time reached. The log then carried it to the others.

**Fix.** One rule replaces the tie-break and the exceptions for old readings. Only clocks that were heard lately vote. The silent ones might show anything, so several that were heard may be the median, and the one counts that goes on from the time reached.
Only more clocks than can be wrong move that time by a step. A node that has seen them agree no longer takes the time from the log.

**A flaw on the way.** At the simulation's seed 3955 the monotonic clock leapt while the time of day was set ahead. The time reached leapt with steady time, so no epoch began, and the present was later refused. Steady time now leaves such a leap out.

**An option not taken.** Always taking the clock nearest to the time reached would let one slow clock beat two right ones after an outage.

## What cannot be closed

A node restarts and hears two of its four peers. Its clock shows 10:00, theirs 11:00, and the last commit was at 9:00. Either may be right, as in [a tie](a-wrong-clock-won-a-tie.md). It takes 11:00 until it hears more, and keeps that in a tie only if a commit was dated so meanwhile.
If the last commit was at 10:00 it takes its own time, which is wrong if its clock stood still for the whole outage. Both now take [an outage in which every machine rebooted](an-outage-forgot-the-time.md).

A clock that is set back during a pause looks like a leap of the monotonic clock. The node now [waits for its peers](a-clock-set-in-a-pause-dated-commits.md).
Believing the monotonic clock there was tried, and the simulation's seed 3400, in which it does leap, dated a commit 210 s ahead.

**Tests.** `ClusterClockModelTest` runs three to seven nodes against the true time. `aRestartedNodeThatHearsTwoWrongClocksOfFiveFirstDoesNotKeepTheirTime` in `ClusterClockTest` is the case itself. Both fail without the fix.

**Cost.** With three clocks of five heard, a slow one that shows the last commit's time now beats two right ones, until a fourth and fifth are heard.
