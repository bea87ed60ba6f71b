# Promises that the manual left out

**Found by** a model comparison of the manuals of 0.4.0 and 0.5.0. The shorter manual dropped these [promises](../measurements/promises.md) without a notice.

**Fix.** Each has a passing test, and is back in the manual. No product code changed. New tests are in bold.

| id | promise | page | test |
|---|---|---|---|
| C17 | Interrupted threads cost no lock | guarantees | **`InterruptedHolderTest`** |
| C27 | A hot object costs its shard one read per gateway and version at most, and an idle holder no message | guarantees | **`InvalidationStormTest`** |
| C33 | Clients cannot exhaust a node's heap or files | guarantees | `NodeBoundsTest`, `ClientConnectionsTest`, `GatewayMemoryTest` |
| C42 | History survives a damaged file | operate/history | The simulation's `HistoryTest.aDamagedFileOnEveryNodeCostsNothing`, `DamagedHistoryTest` |
| L4 | An update never gets `SnapshotTooOld` | develop/transactions | `LostVersionsTest`, **`OutrunUpdateTest`** |
| L12 | Virtual threads cannot freeze the client | develop/objects | `VirtualThreadsTest`, `CheckoutTest.aHolderKeepsItsLockWhileNoVirtualThreadCanRun` |
| L48 | `TestDatabase` keeps a stopped node's data, shares no port, and cleans up | develop/testing | `TestDatabaseTest`, `LoopbackPortsTest`, **`TestDatabaseLifecycleTest`** |
| O1 | Unwritable output fails a command | operate/README | `CommandStreamsTest.aCommandWhoseOutputCannotBeWrittenFailsWithTheCause` |
| O7 | A wrong setting is named by its key | operate/install | `NodeConfigTest.aMistakeIsNamedByFileAndKey` |
| O20 | A hung fsync is always reported | operate/monitoring | `StandingTest.aNodeSaysThatItsDiskHangsEvenIfAllDo`, `SlowMachinesTest.aDiskThatHangsOnEveryMachineIsStillReported` |
| O31 | An unfinished restore serves only an admin | operate/backup | `RecoveryTest.anInterruptedRestoreShowsNothingAndIsFinishedByTheNext` |
| O36 | Watches report restored values | operate/backup | `RestoreTest.aClientThatStaysUpSeesOnlyTheWholeRestore` |
| O37 | Which database a starting program takes | operate/backup | `IdentityCheckTest` |

## What the tests do not show

- **O37 differs from the list's words,** "a starting one needs a majority of its addresses". A program with no cache file also takes the only database that answers, since its addresses may be outdated. That is intended and tested, and the manual says so.
- C27's test counts reads between nodes, so not those of a gateway that has a replica itself. Fifty readers of 30 versions cost no such read at 400 bytes, 19 per gateway at 40 KB and 30 at 200 KB. A gateway goes on fetching large versions after its holders fall idle, within the same bound.
- O20's tests look after 5 and 7 s. The 3 s are `Outliers.HUNG_DISK_MICROS`.
- O31's test turns an ordinary program away, and has no certificates, so it tries no other role.
- C33's tests try the known ways of filling a node, and cannot try all.

The page on history also said that every commit records its time. It now mentions undated commits.
