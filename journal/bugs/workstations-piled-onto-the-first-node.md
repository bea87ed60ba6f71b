# Workstations piled onto the node that listened first

**Found by** an independent model tester. After all nodes had restarted, one node of six got 161 to 300 of 300 workstations. On separate machines it was 2,590 of 3,000: 12,000 of 30,000 updates a second were carried, and all was normal after 48 s.

**Cause.** That node listened 1.5 s before the others. Every client [kept its place](../decisions/a-client-keeps-its-place.md) in its queue, having found the others down, and all were welcomed once there was a leader.
Nothing then moved them quickly. Slow nodes are not judged in the first 30 s or in an overload, and refills took only workstations that never write.

**Fix.** No node keeps far more than its share, however it got them.

- `Openings`: of the clients that queued before its first read index, a gateway keeps eight and its share of the rest. It refuses the others, which try another node before they have begun to check their caches. One that comes back is served.
- `Homes`: a node with 1.8 times the mean is ordered to send the excess away at once, also while nodes are cold or overloaded. Workstations that are at their homes stay.
- Refills also take workstations that have written too seldom to have a home.

Clients did not change. The tester's program passed three restarts of three with at most 63 of 300 on a node, and with clients of 0.7.0 at most 71. No call failed.

**Wrong guesses.** We first meant only to move them afterwards, which wastes a check of every cache. And the first rule for piles fought the table of homes, which may give a few light writers to two nodes: the same workstations went back and forth, and `DeckPlanTest` failed on 6 seeds of 40.
A pile now begins well above the size at which a node is closed.

**Cost.** After an outage most clients make one more handshake, even if their queues were even. If a client can reach only the node that refused it, it first tries the others, which took seconds in the simulation when their packets were dropped.

**Tests.** `PiledWorkstationsTest`. Its three tests fail without the fix.
