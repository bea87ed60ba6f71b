# `addIndex` wrote with the square of the table's size

**Found by** an independent model tester. In a heap of 256 MB, eight times the members took 40 times the writes.

**Cause.** `IndexBuilder` sorted a twentieth of the heap at a time, and entered each such round. Members come in the order of their ids, so every round rewrote nearly every leaf so far. Copies and imports build their indexes in the same way.

**Fix.** `EntrySorter` writes each round to a temporary file as a sorted run, and merges the runs at the end. So the entries go in once, in order. A longer time between reading a member and entering its key is safe, since writers leave tombstones until the build ends.
If the file cannot be written, the build warns, enters what it has and goes on.

**Turned down on paper.** A pass over the members for each range of keys needs no file, but reads with the square. Runs in the database would fill the log and the history.

**Cost.** A large build needs temporary space: each key and 12 bytes. A duplicate key is reported only once all members have been read.

**Tests.** `IndexBuildWritesTest` allows two writes of each node in a heap of 64 MB, and failed before. `EntrySorterTest` also sorts without a folder.
