# Index entries that an older snapshot had read were missing offline

**Found by** an independent model tester.

**How it showed.** A report began, a colleague split some leaves, and the report then read their entries. Offline, most of those could not be looked up.

**Cause.** A branch's [old and new children were compared](index-split-unreadable-offline.md) once, when it changed. The leaves had not been read yet, so their heirs were not needed.
A branch that was itself first fetched in an old version could escape the comparison too.

**Fix.** `ChangedIndexes` keeps a replaced branch's children while an open view can descend from it. When the cache learns that one of them is outdated too, the branch is compared again.
An old version that a view fetches counts like one that is replaced, so a branch can have several to compare. The view waits for the new nodes as it does for other values.

**Not taken.** Keeping each wanted leaf's range of keys, which the byte layer cannot compare.

**Test.** `IndexOfflineTest.whatAnOlderSnapshotReadsOutlastsEarlierSplits`.

**Cost.** Only with a cache file: a view that fetches a node which has changed since may wait for a few more round trips, up to a second.
