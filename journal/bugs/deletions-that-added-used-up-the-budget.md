# Deletions that added data used up a full node's budget

**Found by** a model review of [the rule for full disks](../decisions/no-growth.md).

**How it showed.** Transactions that deleted something and added more spent the budget. After that no member of a table could be deleted, since that rewrites an index. A database of tables stayed full.

**Cause.** One budget served both kinds, and only deletions could refill it.

**Fix.** Once it is spent, a node reads what a commit replaces and deletes there (`NetGrowth`). One that writes no more than that draws on a second budget, half as large.
Weighing was once removed because races miscounted. Here it only chooses who may go on, and the measured size still bounds the growth.

**Cost.** Those reads, one message at a time, and up to half a GiB more of the reserve. A commit that adds on one node and frees more on another is still refused.

**Bulk commits.** At first each piece was weighed alone, so a large commit was refused if its deletions came in another piece than its writes. It is now weighed whole, at its last piece.
So one that adds data is uploaded before it is refused. My first version also logged it, which took the reserve from the next deletion. The pieces now wait in memory. `FullDiskGuardsTest` has both cases.

**Tests.** `FullDiskGuardsTest.deletionsThatAddNothingHaveABudgetOfTheirOwn` failed before. `whatDeletionsAlsoWriteHasABudgetThatPlainDeletionsRestore` expected the refusal of a rewrite of equal size, which is this bug. Its refused commit now adds 100 bytes.
Three real nodes on in-memory file systems of 200 MiB were filled so with a table. Before, no member could be deleted. Now 700 were in 3 s, and writes resumed. They did so again after all nodes were killed and started with no byte free.
