# A save that fitted nowhere stopped a dead node's replacement

**Found by** an independent model tester. It came with [nearly-full-nodes-kept-their-replicas.md](nearly-full-nodes-kept-their-replicas.md), and was never released.

**How it showed.** A workstation kept trying a save that was too large for any node. A dead node's successor took no further replica for as long as it did.

**Cause.** A node that had declined a commit reported itself full, and a full node is given nothing.

**Fix.** It reports the room that it wanted, apart from whether it is full. That only makes its replicas move, and only to a node with room for both the shard and that commit.

**Test.** `ReliefTest.aCommitThatFitsNowhereDoesNotStopADeadNodesReplacement`. **Cost.** A number in a node's report, in protocol 6.
