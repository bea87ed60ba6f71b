# The changes of a large deletion filled a client's heap

**Found by** an independent model tester. No data was lost.

**How it showed.** One commit widened a pipe and deleted 480 MB of meshes. A follower with a heap of 384 MB asked for that commit's pipes, ran out of heap, and so could never pass it.

**Cause.** `changes` gathered every earlier value, and only then picked those of the type. [The bound on undo](past-reads-filled-the-heap.md) had left it out.

**Fix.** The test is applied as each value comes. What is kept is bounded by a quarter of the heap. Beyond that, `ChangeList` keeps only the ids, and fetches a sixteenth of the heap at a time as it is read.

**Wrong guess.** More than a quarter was at first refused with `LimitExceededException`. A model's review found that narrower than the promise, which is exactly what was committed or `SnapshotTooOldException`.

**Test.** `SmallHeapTest`, in `aCommitsChangesKeepOnlyWhatIsAskedFor` and `changesThatExceedTheHeapAreAllGiven`.

**Cost.** `History` has one more method, since the typed layer uses only the public calls. A result of over a quarter of the heap is fetched twice, and reading it can fail as a stream of the history can. The values that the commit wrote, up to 64 MiB, are still held during the call. The meshes are still fetched, to learn their type.
