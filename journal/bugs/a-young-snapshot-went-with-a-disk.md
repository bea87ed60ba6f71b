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
With a pause of one second after `asOf`, `SnapshotOnOneDisk` passes, so waiting for the copies would close it. The cost spoke against it.
Nodes drop their history apart, so old commits are often on one node only. Each `asOf` of such a commit, even to read one object, would wait for a copy of every shard, and on a large database would always time out.
A wait with a limit protects only small databases, and delays the large ones for nothing. A caller would have to choose, which needs a new call.

**The wait, built and taken out.** After it had read the roots, `asOf` asked its gateway whether two replicas of each shard could read the commit. It asked again until they could, for 2 s at most, and then returned either way.
That took a new request, a new question between nodes, and about 40 lines. On three real nodes and a busy machine:

| state | result |
|---|---|
| `SnapshotOnOneDisk`, 20 MB | It passed. `asOf` took 1.0 s |
| The same with 500 MB | `asOf` waited its 2 s, and the snapshot was lost as before |
| Three equal, healthy nodes whose history fills its share | `asOf(oldest())` took 0.7 to 1.0 s in six calls of seven, and 5 ms in the other |
| One node keeps more history than the others | Each of eight old commits took 0.6 to 1.1 s, and had the shards copied for a snapshot that was closed at once |
| The same with another node down | 1.0 s each |

So a commit that only one node has is no rare state: the oldest nearly always is one. The wait slows ordinary reads of the past a hundredfold, and mends only a database that is copied within it.
It counted copies in memory. To close [the race on a full disk](a-declined-commit-was-pinned-too-late.md) too, it would have to wait for a checkpoint as well. That was not built.

**Test.** `HistoryTest.aSnapshotThatOneNodeHasIsCopiedWithinASecond` in the simulation.

**Cost.** Reads of commits that only some nodes still have may start copies that are thrown away.
