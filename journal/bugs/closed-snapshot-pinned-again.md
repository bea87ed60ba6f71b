# A closed snapshot is pinned again (open)

**Found by** an independent model tester, by reading. It was then shown on the real programs.

**How it shows.** A snapshot is closed, its program ends, and the only node is killed two seconds later. After the restart `pinned_snapshots` is 1.

**Cause.** Pins are stored in checkpoints, which they bring on at most every 10 seconds. The client that could repeat the close is gone.

**Why it is open.** No fix was tried. More checkpoints only shorten the window. To close it, `close` would have to wait for the nodes' disks. Nothing is lost, and the pin gives way when room is short.

**Test.** `ClosedSnapshotIsPinnedAgain`, expected to fail.
