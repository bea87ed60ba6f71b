# A move waited for ever for room for baselines

**Found by** an independent model tester, on real nodes, before 0.6.0 was released.

**How it showed.** Node 1 was drained, and its replica moved to node 4, which had room for the data but not for five baselines. The operator added a large node 5, and drained node 4. Neither drain ended, and node 5 stayed empty.
Another replica of that shard that filled up could not move either, so writes stopped. If node 4 filled up, node 1 was let go, and the baselines had a copy less.

**Cause.** A shard makes one move at a time, and a move keeps its leaver until the replicas have the baselines. The leaver became a [donor](two-outages-erased-a-baseline.md), which frees the shard, only beside a dead node.

**Fix.**

- A move that only waits for history gives way to any move that mends the shard. Its leaver becomes a donor, and keeps its copy.
- A former replica that has all the baselines may be that move's target, so calling off the first drain works too.
- A node without room for a baseline reports that it is nearly full. Its replicas then move by the existing rule, to a node with over twice the room, so they cannot go back and forth.
- A former replica with all the baselines also stays while a node is joining, or the newest replica has failed for lack of room.

**Not done.** The first choice of a target still counts only the store's bytes. What baselines will take on another node is not known until it has fetched them.
Those bytes also include replaced versions, so a node that could hold the data may be passed over. The tester saw 357 MB reported for 22 MB.

**Cost.** A shard may have several donors at once, each with a copy. Donors need cluster version 0.6.0, so none of this applies until an upgrade is finished.

**A wrong guess.** The first test had a baseline of one object, which fitted on a disk without room: a fetch looks for room only before its second call.

**Test.** `NoRoomForBaselinesTest`. Each case fails without the fix.
