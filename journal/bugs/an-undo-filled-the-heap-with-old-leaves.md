# An undo filled the heap with old leaves

**Found by** an independent model tester of [the search for later work on entries](an-undo-took-back-an-entry-that-was-set-again.md), before its release.

**How it showed.** A commit changed one key in each of 200 leaves, and 500 later ones changed another key in each. With a heap of 256 MB, its undo gave up as unavailable after 49 s. With 2 GB it took 7.4 s and 824 requests. Release 0.7.0 took 0.7 s and 12 requests in 256 MB. Each was run once, on a busy machine.

**Cause.** `PastNodes` checked its bound of 4,096 nodes before a fetch, and one fetch could decode 256 versions of each of 512 leaves.

**Fix.** One fetch reads ahead by at most half of that bound, and only while a call for one leaf then brings more than a shared call would.

**What remained.** An undo of over 45 leaves then made [a call for each later version of the busiest](an-undo-of-a-busy-index-was-slow-from-afar.md).

**Tests.** `SmallHeapTest`, `anUndoKeepsFewVersionsOfItsLeaves`.
