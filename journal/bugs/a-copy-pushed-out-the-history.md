# A shard's copy pushed out the history (K48)

Found by an independent model tester.

**How it showed.** With data over a quarter of each disk, replacing the disks by the manual erased all history, while `status` said healthy. With a small share, one drain did.

**Cause.** A checkpoint wrote its whole generation as a history file, and a copy goes through the generations. The copy filled the history's share, the oldest parts were dropped, and
the node noted that it wanted nothing from before them. So it never fetched the real history.

**Fix.** A history file holds only the versions that its span covers, and no span covers a shard from the start of a copy until the checkpoint after its end. The commits in between are fetched like any other hole.
Reads of the past had relied on the copy being in the files. Now an old store snapshot shows each shard that its span does not cover as the next snapshot does, so spans are still joined across a first copy.
They are not joined across a copy that only caught a replica up, since the older span needs its own picture of that shard.

**Wrong turns.** Writing only the copy's last generation still overfills a small share. Never joining across a copy would leave a store snapshot for each shard of a rebuilt node, for a week.
Files from an earlier stay of the same shard, or from 0.3.0, may hold outdated versions, so a version from before its span is compared with the store snapshot's.

**Tests.** `HistoryTest.itSurvivesTheLossOfEachDiskInTurnThoughTheDataIsLargerThanItsShare` in the simulation. In the server, `aCopyTakesNoneOfTheShareAndLeavesNoStoreSnapshotBehind` and `aShardThatComesBackIsNotReadFromItsEarlierStay`.

**Cost.** No format changed. A node that caught up by a copy keeps one more store snapshot until that part of the history goes. A copy writes a third less.
