# Each new leader waited five more minutes for a dead node

**Found by** an independent model tester.

**How it showed.** A node died, and the leader was paused four minutes later. The dead node's replicas were not rebuilt after six. With a change of leader every few minutes they never would be.

**Cause.** A node's silence was kept only in the leader's memory.

**Fix.** The leader logs when a node falls silent and when it is heard again. A new leader adds that wait to its own, once it has given the node 1.5 s to report. The log's clock stands still without a leader, so an outage of the whole cluster does not count.

**Test.** `DeadNodeTest`.

**Cost.** Two commands, and a list in the ledger's image.
