# A damaged last batch was dropped in silence (K12)

**Found by** the project's own notes, and shown on a real node by an independent model tester.

**How it showed.** A single node was killed just after it acknowledged a commit, and one bit of that commit's record was flipped. The node started, and the commit was gone.

**Cause.** A bad batch with nothing after it looks the same whether a crash tore it before it was confirmed, or the disk damaged it afterwards.

**Fix.** The [log's mark](log-loses-its-end.md) tells the two apart. It outlasts a killed process without a sync. While a node has the only copy of anything, it also syncs the
mark before it confirms, so the mark outlasts a power cut. With replicas it does not: a power cut and damage together then make an old disk, which catches up before it counts.

**Options not taken.** An empty batch after each real one usually shares its sector, and is lost with it. Always syncing the mark would double every commit's wait for the disk in
clusters that gain nothing from it.

**Tests.** `WriteAheadLogTest.anyFlippedByteInTheLastConfirmedBatchIsDamage` and `theMarkIsSyncedUnlessOtherNodesHaveCopies`. The test of torn batches used to tear one that had
been confirmed. It now also takes the mark back, as a crash before the sync would leave it.

**Cost.** A node that has the only copy syncs twice for each batch.
