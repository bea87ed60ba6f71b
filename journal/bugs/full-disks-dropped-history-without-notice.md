# Full disks dropped history without notice

**Found by** a model review of [an earlier fix](nodes-fetched-history-without-a-fault.md), and then shown in the simulation.

**How it showed.** Just after all disks had filled, commits after `oldest()` were too old, and `oldest()` still gave the same number.

**Cause.** Three paths dropped history at once: a disk with no room to work in, a span saved in the reserve, and a span that could not be saved and left memory. The horizon followed only once the replicas had asked each other for it.

**Fix.** All three give the same 1.5 s of notice as any other lack of room, so the horizon rises before the last replica drops a commit.

**Cost.** A crammed disk gets its room up to 1.5 s later. Unsaved spans may take twice the history's memory for that long. Beyond that they still go at once, which takes writing a twelfth of the heap in 1.5 s to a disk with no room.

**Test.** `HistoryShortOfRoomTest.theHorizonRisesBeforeFullDisksDropACommit`. The cases without a reserve and with crammed disks were seen to fail so.
