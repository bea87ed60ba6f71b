# The simulation demanded a date that two clocks of four could not give

**Found by** the simulation in CI, on seed 842 at `406d96ca`: "Commit 11 is undated, though most clocks were heard to agree".

**Cause.** The checker was wrong, and the node was right. Of four nodes, one was down and one had a clock six days ahead. Two clocks of four are no majority, so the commit had to be undated.
A new leader holds commits back until it has heard most clocks, and the checker excuses no undated commit during that wait. But it looked only when the leader asked, every 200 ms.
Here the leader heard three right clocks 1 ms after its first question, and one was set before its second. So the checker never saw the wait end.

**Fix.** `Clocks` also counts the clocks as each answer arrives. The product is unchanged, so nothing was paid.

**Test.** `ClockExcusesTest.aClockGoesWrongJustAfterAFailover` is that seed as a script, and fails with the earlier checker. With five nodes the same faults leave a majority, and it demands that nothing is excused.
