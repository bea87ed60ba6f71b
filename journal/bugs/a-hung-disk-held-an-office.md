# A site node's hung disk held its office

**Found by** an independent model tester.

**How it showed.** While reads of a site node's files hung, each read of a page on that disk threw `UnavailableException` after 30 s, though the cluster was well.

**Cause.** The site node waited for its disk without a limit, and still answered pings, so nobody left it.

**Fix.** `DiskReads` takes the disk for hung when reads have waited 2 to 4 s and none has ended. Its pages then count as lost, which a cache always allows, so the cluster is asked. That lasts until the disk answers.

**Cost.** A disk that pauses for seconds sends those pages over the link again. A disk that is very slow but keeps answering is still waited for, and so is a hung one when the site node stops.

**Test.** `SitesTest.aSiteNodeWhoseDiskHangsAsksTheCluster`, in the simulation, failed before the fix.
