# The present was doubted for too long

**Found by** the simulation, at seed 409: "the present is refused, though all clocks are right".

**How it showed.** All clocks were 41 minutes behind, and were then put right. Later times are refused for 30 s after such a step. Here they were still refused after 32 s.

**Cause.** `ClusterClock` counted the 30 s in steady time, which never runs faster than the monotonic clock. The leader's ran a tenth slow, so the wait would have taken 33 s. No answer was wrong.

**Fix.** The wait is counted tick by tick in the cluster's time of day. A tick in which that was set counts by steady time, so no step shortens or lengthens the wait. The simulation's check is unchanged.

**Tests.** `theDoubtLastsThirtySecondsHoweverTheMonotonicClockDrifts` in `ClusterClockTest` fails without the fix. `furtherStepsDoNotCountAsTimeWaited` guards against counting by the time of day alone.

**Cost.** Three numbers in each node's memory.
