# A refilling node ran out of heap

**Found by** an independent model tester, on 0.5.0, in 5 runs of 18.

**How it showed.** A node with a heap of 384 MB and an empty disk died while it copied objects of 16 MB.

**Cause.** By reading, it asked for six ranges at once, whatever its heap, and each answer may hold such an object.

**Fix.** It asks for as many as a checkpoint holds of the largest objects, and at least two, so that one shard without a peer does not hold up the others.
Counting the bytes in flight would come too late, since an answer's size is known only when it is there.

**Cost.** A heap under 2.4 GB copies fewer shards at once: five with 2 GB, and two with 1 GB. I did not time that.

**Test.** `RefillOnASmallHeapTest` checks the bound, and not the heap itself.
