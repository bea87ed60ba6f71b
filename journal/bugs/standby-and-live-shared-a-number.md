# A standby and its live cluster gave out the same number

**Found by** an independent model tester, by reading. It was then shown on the real programs.

**How it showed.** `add-node` on each certified a node 5, under one authority.

**Cause.** The two folders told each other of numbers only at `init`.

**Fix.** A folder keeps the paths of those that its authority came through. It reads their numbers, and notes its own there. Folders that have been moved, that lie on different
machines, or that an earlier release made still cannot see each other: `DistantStandbyRepeatsANumber` is expected to fail.

**Test.** `RestoreTest.aLiveClusterAndItsStandbysGiveOutDifferentNumbers`.

**Cost.** An interrupted `add-node` may skip a number.
