# A typed transaction kept every large value that it replaced

Part of K75. **Found by** an independent model tester. No data was lost.

**How it showed.** Emptying 2,000 meshes of 400 KB in one transaction ran a client out of heap, though it wrote a few kilobytes. So did deleting objects whose meshes the tool does not know.

**Cause.** `MoveGuard` kept each object's earlier bytes, and each removed record's tree, to compare them at the commit.

**Fix.** It compares `Fingerprints`. Earlier bytes are kept only while they are at most twice what is written, which has a limit. A limit on the removed records was considered, but would refuse a deletion that the manual allows.

**Tests.** `SmallHeapTest`: `aTransactionKeepsNoLargeValueThatItShrinks` and `aTransactionKeepsNoUnknownFieldThatItDeletes`.

**Cost.** A write that more than halves an object parses and hashes the old value.
