# After a crash the cache file could not be read in one view (K93)

**Found by** an independent model tester.

**How it showed.** A laptop with 5,000 cached pages saved one edit and was killed. Offline, 4,999 objects were unavailable.

**Cause.** Past 4,096 pages the index, which says how far unchanged pages are current, was written only every 30 s. The same mix came of a crash during a save, or of changes during one, at any size.

**Fix.** A save writes its pages as of one commit, the cache's picture, and ends in a checkpoint. The file opens as its last checkpoint left it. Compaction syncs the new file before it replaces the old.

**Not closed.** A crash loses what came after the last save. Appends are not synced, so a power cut may lose more, and cost pages if the disk wrote out of order.

**Tests.** `WholeCacheTest.aCrashLeavesAWholeViewOfACacheOfManyPages` and `aCrashAtAnyPointOfASaveLeavesAWholeView`.

**Cost.** The cache file is format 4. Each save with changes lists every page, in about 25 bytes each, so saves of over 40,000 pages are spaced out, up to 30 s.
