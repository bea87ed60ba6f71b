# A colleague's split made an index unreadable offline

**Found by** an independent model tester, in plain use.

**How it showed.** A laptop with a cache file read an index of 64 entries, and stayed online. A colleague added one key. Offline, none of the 64 could be looked up.

**Cause.** The offline picture kept current only the objects that had been read. It took the new root, but not the new nodes to which the entries had moved.

**Fix.** `ChangedIndexes` notes a cached node's children as it is replaced. A refill compares them with the new ones, and fetches those that have taken over keys of cached nodes, level by level.
The picture moves on only after that. It is in the byte layer, since a returning laptop checks its file before any typed call.

**Wrong guess.** The fetched nodes at first counted as lacking in the earlier picture, which ended it. Views taken while the next level was on its way then lacked entries, which the test caught.

The bound was at first for one refill. An independent model tester let an index grow at the end that a laptop had looked at, and its new leaves pushed out all that the laptop had read.
The bound is now for the connection, and the nodes take only free room.

The same tester found two gaps, since a change was looked at once and remembered only in memory: [an older snapshot](index-read-in-an-old-snapshot.md) and [a restart](split-forgotten-at-restart.md).

**What stays.** Nodes that exceed the free room are not fetched. The bound of an eighth [went later](what-stays-unreadable-offline.md).
Fetching only the nodes with keys that were read takes comparing keys, which the byte layer cannot do. The rule that needs no memory, to want all children of each cached branch, brings a whole index for one look-up.

**Not taken.** Fetching all children of each changed branch needs no comparison, but would in time bring all of a growing index to every laptop.

**Tests.** `IndexOfflineTest`.

**Cost.** Only with a cache file: a few round trips in the background for each split beside what was read. A branch that splits brings all its children. The picture can be a second behind after an index has changed.
A cache that is full follows no more splits, so those ranges must be read again.
