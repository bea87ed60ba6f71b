# The changes of a large deletion filled a client's heap

**Found by** an independent model tester. No data was lost.

**How it showed.** One commit widened a pipe and deleted 480 MB of meshes. A follower with a heap of 384 MB asked for that commit's pipes, ran out of heap, and so could never pass it.

**Cause.** `changes` gathered every earlier value, and only then picked those of the type. [The bound on undo](past-reads-filled-the-heap.md) had left it out.

**Fix.** The test is applied as each value comes. What is kept is bounded by a quarter of the heap, and more is refused with `LimitExceededException`.

**Test.** `SmallHeapTest`, in `aCommitsChangesKeepOnlyWhatIsAskedFor`.

**Cost.** `History` has one more method, since the typed layer uses only the public calls. A result of over a quarter of the heap, which could fit before, is refused. The meshes are still fetched, to learn their type.
