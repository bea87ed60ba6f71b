# A sleeping laptop lost its snapshot

**Found by** an independent model tester, on 0.5.0.

**How it showed.** Data filled 60% of the disks. A client slept for six minutes with a snapshot that cost 1 MB, and then found it too old. No write had been refused, and each node still had 50 MB of history.

**Cause.** Whenever any history had to go for room, the pins of clients that had been silent for five minutes were ignored. On such disks that is the steady state.

**Fix.** A pin yields only when the reserve is in use and nothing else can go. Silent clients' pins go first, and five seconds later the others.

**A sibling,** from the tester's leads. A new disk did not fetch an open snapshot that lay within history for which it had no room, so replacing tight disks one by one lost it.
It now fetches any snapshot that has been open for some seconds, and unpinned history gives way to that.

**Cost.** The snapshot of a killed process takes room from the history until it expires or is dropped with `keelson pins --drop`. The old order was deliberate, for that reason, but broke the manual's promise.
`theSnapshotOfAKilledProcessGivesWayBeforeAnyHistory` asserted it, and is replaced.

**Tests.** The simulation's `HistoryTest.theSnapshotOfASleepingClientOutlastsAllOtherHistory` and `HistoryShortOfRoomTest.aSnapshotOutlastsNewDisksThatHaveNoRoomForTheHistoryAroundIt` failed before.
The server's `aSilentClientsPinGivesWayAfterAllHistoryAndBeforeOtherPins` checks the new order.
