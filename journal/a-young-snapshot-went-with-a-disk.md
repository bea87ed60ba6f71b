# A young snapshot went with a replaced disk (K4)

From the project's own journal.

**How it showed.** Only one node's history reached an old commit. A snapshot of it was opened, that node's disk was replaced a second later, and the snapshot was too old.

**Cause.** Nodes could not tell an open snapshot from one that had just been closed, so they copied a pin only once it had been renewed for 3.5 s.

**Fix.** Clients now say when they close one. A node that lacks it begins to copy after 0.3 s, and stops if it is closed. A young pin still holds up a move, or `status`, only if it was open while the replica caught up.

**What cannot be closed.** Such a snapshot has one copy until the others have made theirs, which takes as long as a shard is large. `asOf` could only wait for that, past any timeout.
Waiting saves nothing. The copy ends no sooner, so a disk that is lost before then takes the commit either way, and `asOf` would throw in place of a later read. Every read that succeeds meanwhile today would be lost too.
Offering only commits that two nodes have would give up history that is there.
A snapshot of the present is on every replica from the start.

**That argument, checked again.** It shows that no data can be saved, but not that the promise cannot be kept: an `asOf` that throws has promised nothing.
With a pause of one second after `asOf`, `SnapshotOnOneDisk` passes, so waiting for the copies would close it. It was not built, for what it would cost.
Nodes drop their history apart, so old commits are often on one node only. Each `asOf` of such a commit, even to read one object, would wait for a copy of every shard, and on a large database would always time out.
A wait with a limit protects only small databases, and delays the large ones for nothing. A caller would have to choose, which needs a new call.

**Test.** `HistoryTest.aSnapshotThatOneNodeHasIsCopiedWithinASecond` in the simulation.

**Cost.** Reads of commits that only some nodes still have may start copies that are thrown away.
