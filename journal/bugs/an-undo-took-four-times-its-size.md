# An undo took four times its size in the client

**Found by** an independent model tester. No data was lost.

**How it showed.** A client with a heap of 256 MB replaced 62 MB in one commit, and ran out of heap in undoing that.

**Cause.** It held the earlier values, the write set's copies of them, the values that the commit left, and the cache's copies of those.

**Fix.** The write set shares the earlier values. Of the later ones, which are only compared, it keeps a SHA-256 digest.

**Test.** `SmallHeapTest`, in `anUndoTakesNoMoreRoomThanItsCommit`.

**Cost.** An undo hashes the later values twice. With a small cache, `undo` and `changes` now fetch large later values two at a time, as they do earlier ones.
