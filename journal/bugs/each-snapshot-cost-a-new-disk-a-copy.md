# Each snapshot cost a new disk a whole copy (K54)

Found by an independent model tester.

**How it showed.** Forty snapshots that shared 42 MB took 900 MB on a new disk. It then had no room, said that it was healthy, and the snapshots were lost with the other disks.

**Cause.** A node copied each shard whole for each pin that its history did not reach. A copy that did not fit counted as not wanted. Copies, and spans that only a pin kept, also counted against the history's share.

**Fix.** A copy holds only what changed since the one below it, and is read together with those. A node without room for one says so, and the cluster is degraded. What pins hold is outside the share.

**Tests.** `manyPinsCostANewDiskOneCopyAndTheirDifferences` and `aNodeWithNoRoomForAPinIsNotHealthy` in the simulation, `whatAPinHoldsTakesNoneOfTheShare` and `ObjectStoreTest.snapshotsBeforeTheChargedOnesAreNotCharged`.

**Cost.** The first copy is still a whole shard. A lower copy stays until the higher ones are closed. The stored form is unchanged.
