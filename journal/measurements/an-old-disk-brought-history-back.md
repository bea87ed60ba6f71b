# An old disk brought history back, and the simulation objected

**Found by** the simulation, in two seeds of 4,000. The fault was in its check, not in the product.

**How it showed.** Commit 158 was refused as too old, and at the end of the run the history began at 0.

**Wrong guess.** That the three replicas had gaps in different places, and said "too old" before they had filled them from each other. The trace showed no such gaps.

**Cause.** The seed gave history tight limits, and every replica had dropped that commit. A fault then gave one node a copy of its disk from before the drop.
A node drops nothing in its first ten seconds, so it served that history again, with the right values. The check that "too old" is for good allowed only for all disks going back together.

**Fix.** When a disk is rolled back, the check forgets the refusals made since that copy was taken, and keeps all earlier ones. Having the product throw the history away again would
only lose data that it can serve. An independent model reviewer checked this reading.

**Test.** Seeds 2424 and 2537 of `SimulationTest`, at `67ebaf6e`.

**Cost.** A refusal made between a disk's copy and its roll-back is no longer held against the end of the run.
