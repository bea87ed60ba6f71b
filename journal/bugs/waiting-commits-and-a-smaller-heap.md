# Waiting commits could fill a follower with a smaller heap

**Found by** a model, as a lead from reading the code. A simulated test then showed it.

**How it showed.** With a heap a quarter of the leader's, a follower held more commits that waited for a reservation than its own bound allows. No real node was run out of memory.

**Cause.** The [bound](waiting-saves-fill-a-small-heap.md) came from the leader's heap, but the commits wait at their gateways and replicas.

**Fix.** Each node reports its bound, and the leader keeps to the least.

**Test.** `WaitingCommitsTest.aFollowerWithASmallerHeapBoundsWhatWaits`.

**Cost.** One more field in a message of protocol 6. One small node has commits sent back sooner in the whole cluster.
