# A repair left a baseline damaged

**Found by** a model review of the code, and shown by an independent model tester.

**How it showed.** The same object was hit on two nodes in turn. Each repaired it, and the cluster was healthy. Once the object was changed and the third disk replaced, the baseline's version was gone.

**Cause.** A repair stores the page again, which hides the block only in the present. Old store snapshots still showed it, and counted as sound. Nothing scrubbed those snapshots, the history's files or the archives, so copies could go one by one unnoticed.

**Fix.**

- The store's scrub reads run by run, so it covers all snapshots in one pass.
- `DamagedPages` works out from the indexes which snapshots show a damaged block. Their commits of that shard count as lacking, and `Backfill` fetches them as after a lost disk.
- `HistoryScrubber` reads every history file, and the values that it has in a shared table.
- Damage no longer raises the horizon. With a scrub, one bit on a single node would have erased all the history before it.

**Options that were dropped,** all by reasoning:

| option | why not |
|---|---|
| Scan each old snapshot | Reads the whole store once for each |
| Rebuild the block from a peer's versions | No peer need have the hidden versions in it, or that snapshot's commit |
| Mark a snapshot while the present shows the damage too | An archive fetched then rests on a damaged base, and is fetched again without end |
| Let the span stop covering the shard, to free the block | After a crash, the checkpoint could list coverage that the store snapshot has lost |

**Cost.** A damaged block of cold data makes a node fetch that shard's whole history again. The scrub reads hidden versions too, and the history's scrub adds up to 8 MB a second for a tenth of the time. A read of a version that is damaged on every replica now fails as unavailable, where it used to become too old.

**Tests.** `ScrubTest.aBaselineOutlastsAFlippedBitOnEachNodeInTurn`, `DamagedHistoryTest` and `StoreDamageTest`.

The scrub moved the simulation's timing, and `HistoryTest.aNodeWithNoRoomForAPinStopsWaitingForIt` failed. Its tap filled the disk at every fetch, also at the retry that comes just after the test has freed the disk. It now fills it once.
