# An export with over 64 MiB of roots cannot be imported

**Found by** an independent model tester, who looked for the twin of the same bug in `restore`. It is still open.

**How it shows.** `ImportOfManyRoots`: 96,000 roots with names of 750 bytes export well, and `import` fails. It used to store every object first, and to advise splitting the transaction.

**Cause.** An import shows the whole graph or none, so it sets all roots in one transaction, and that holds 64 MiB.

**Why it stays.** `restore` sets roots in batches, but its cluster serves nobody meanwhile. An import's does, so batches would show readers some roots without the others, and a failure
between two would leave them so. Closing it takes roots that can be staged and then switched on together, which is a new format. That was not built.

**What changed.** `import` tries the roots in a transaction that it never commits, and refuses with the cause before it stores anything.
`TransferTest.moreRootsThanOneTransactionCanSetAreRefusedBeforeAnythingIsStored` shows that. Both tools still keep all roots on the heap.

**Cost.** An import sets its roots twice in memory.

The [fix for large alternatives](an-export-left-out-large-alternatives.md) does not carry over. Their pieces can be stored out of sight and then named by one small object. Roots lie in buckets with fixed ids, which every client reads.
