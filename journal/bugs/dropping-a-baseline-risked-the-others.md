# Dropping a baseline put the others at risk

**Found by** an independent model tester, on 0.5.0, in two tries of eight.

**How it showed.** One of six old baselines was dropped. Then all disks were filled and the nodes restarted. All five other baselines were too old.

**Cause.** A drop rewrites the archive of old baselines. The new one rests on the last checkpoint, which only the unsaved current span held. [A full disk could erase that](a-full-disk-erased-a-baseline.md).

**Fix and cost.** The same: a checkpoint lists the store snapshot of a span whose file was declined.

**Test.** `HistoryTest.aNewArchiveOutlastsADiskThatDeclinesTheNextFile`, in the server, which failed every time without the fix. The tester's program often passed on 0.5.0 too, so its passing now says little.
