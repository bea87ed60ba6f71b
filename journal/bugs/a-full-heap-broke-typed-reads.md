# One full heap broke every typed read in the process

**Found by** an independent model tester, who was trying to break the fixes of K45 and K58.

**How it showed.** A body collected values until the heap was full. About one such error in 40 left every later decode throwing `ArrayIndexOutOfBoundsException`, on all connections.

**Cause.** `Origins` kept a hand-made log and hash table, for speed. It filled a chunk and then allocated the next, and the error struck between the two. Since the fix of K58 every decode passes there.
Its sweep also took a chunk out before putting it back, so an error could have made it forget instances, and so lose their unknown fields.

**Fix.** The log and the table are deleted, for a `ConcurrentHashMap` and a `ReferenceQueue`.

**Test.** `OriginsTest.aFullHeapLeavesInstancesKnown`.

**Cost.** Each decoded object takes an identity hash and an insertion at once, and the collector has a queue to fill. Values that are found decoded in the cache cost nothing more.
