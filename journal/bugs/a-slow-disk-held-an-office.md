# A site node's slow disk held its office

**Found by** an independent model tester of the [fix for a hung disk](a-hung-disk-held-an-office.md).

**How it showed.** With 0.5 s for each read of the disk, a read of 300 objects and a colleague's read of one both failed after 30 s.

**Cause.** `DiskReads` gave up only if no read at all ended in 2 s. A read's own wait in the queue had no bound.

**Fix.** Each read has 2 s. When one is overdue, all pages on the disk count as lost until the disk has worked off its queue.

**Cost.** A sound disk with over 2 s of reads queued also sends those pages over the link again.

**Test.** `SitesTest.aSiteNodeWhoseDiskIsVerySlowAsksTheCluster`, which the tester wrote, failed before the fix.
