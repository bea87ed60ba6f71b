# Running clients lost their locks after an outage (K78)

**Found by** an independent model tester. All five nodes were frozen for 30 s, three came back, and a few of thirty clients lost their locks.

**Cause.** A session tries one gateway at a time, and after an outage gives each 4.5 s. Two silent nodes in a row outlast the lease of 7 s. So does one
node that answers heartbeats and has no quorum, which gets 9 s.

**Fix.** Less patience would only move the limit to three silent nodes, and would make a slow cluster slower. So locks no longer depend on the session finding its way.
A client that holds some, and has had no sign of a quorum for 2.5 s, opens short sessions with the nodes side by side, four a second. The first that is welcomed by its own history carries one
heartbeat (`Lifeline`).

**Test.** `LifelineTest`, with one sound node among seven.

**Cost.** Up to four more connections a second from each holder of a lock, while it has no sound gateway.
