# One dead shard stopped a client's creations everywhere

K73. Found by an independent model tester. No data was lost.

**Cause.** A client keeps a stock of pages, and went on creating in those of a shard that had no majority, or had reached its size.

**Fix.** The sequencer hands out pages only of sound shards with room. Before it uses a page of a shard that it has not been offered for 2 s, the client asks for one more there. If it gets another shard's, it gives up its pages in that one.

**Not taken.** Dropping the stock after a failure costs each client one timeout. A stock for each neighbour's shard would put a whole ship in one shard.

**Test.** `CommitGuardsTest.newObjectsLeaveAShardThatTheClusterNoLongerHandsOut`.

**Cost.** One logged call, and one unused page, every 2 s for each shard that a client creates in. A transaction that creates within seconds of the failure can still meet it.
