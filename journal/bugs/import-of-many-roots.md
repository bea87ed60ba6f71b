# An export with over 64 MiB of roots cannot be imported

**Found by** an independent model tester, who looked for the twin of the same bug in `restore`. It is now a stated limit.

**How it shows.** `ImportOfManyRoots`: 96,000 roots with names of 750 bytes export well, and `import` fails. It used to store every object first, and to advise splitting the transaction.

**Cause.** An import shows the whole graph or none, so it sets all roots in one transaction, and that holds 64 MiB.

**Why it stays.** `restore` sets roots in batches, but its cluster serves nobody meanwhile. An import's does, so batches would show readers some roots without the others, and a failure
between two would leave them so. Closing it takes roots that can be staged and then switched on together, which is a new format. That was not built.

**What changed.** `import` tries the roots in a transaction that it never commits, and refuses with the cause before it stores anything.
`TransferTest.moreRootsThanOneTransactionCanSetAreRefusedBeforeAnythingIsStored` shows that. Both tools still keep all roots on the heap.

**Cost.** An import sets its roots twice in memory.

The [fix for large alternatives](an-export-left-out-large-alternatives.md) does not carry over. Their pieces can be stored out of sight and then named by one small object. Roots lie in buckets with fixed ids, which every client reads.

## Why no importer can do it

Four things are promised or fixed in released formats.

1. Each root is an entry in one of 64 buckets with fixed ids, and a client finds it by reading that bucket alone.
2. A commit writes a bucket whole, and at most 64 MiB in all.
3. Every commit can be read, at once and later from the history.
4. An import shows its whole graph or none of it.

Take a file whose names alone fill over 64 MiB. By (1) they must all be in the buckets at the end, and by (2) that takes at least two commits that add names. By (3) a reader can see the first without the last, which breaks (4).
Locks and claims do not help, since they hold up no reader. So any fix changes one of the four:

| change | what it takes |
|---|---|
| (1) A bucket may point to staged roots, which one commit switches on | A new form for every client, the bridge, backup, salvage, undo and sessions. Clients of 0.5.0 would miss those roots, so it could be used only once they are shut out |
| (2) A larger commit | Up to 1 GiB on the heap of each gateway and replica, which every limit of memory is sized against |
| (4) Roots in batches | A weaker promise |

None was built. The refusal stores nothing, and a backup carries such a database.

## Now a stated limit

The manual lists the limit, and `export` says when its file is past it. Refusing the export was rejected, since an export also serves to read the data elsewhere. So was refusing the roots where they are set: every commit of a root would have to read all 64 buckets, and released databases may be past the limit already.
`ImportOfManyRoots` now checks the notice and the refusal.
