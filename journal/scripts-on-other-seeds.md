# Scripted simulations on other seeds

Every commit shifts the simulation's schedules, so a script that fails on some seeds can fail on any commit. `-Dkeelson.seed` gives `Scene` another seed.
Most scripts were run on about ten others. `SlowDisksTest`, `SixServersTest` and most of `DeckPlanTest` and `FullLinksAndDisksTest` were not.

| script | seeds that failed | cause | state |
|---|---|---|---|
| `SavesBesideThePlanTest`, four tries | 10 of 10 | [A session reserved only what was called hot](saves-clashed-until-the-plan-was-hot.md) | Fixed: 0 of 12 |
| `DeckPlanTest`, distant writers | 9 of 20 | [A round and a pause each](distant-writers-queued-for-rounds.md) | 1 of 30 |
| `LocksTest.closingACheckoutDoesNotFailAnotherThreadsCommit` | 4 of 12 | The script waited for a gauge to show its commit, and never saw that. Polling every millisecond did not help | It closes the checkout as the commit arrives: 0 of 14 |
| `HotObjectTest.besideLongReadersAChangeWaitsForTheLongestOnlyOnce` | 6 of 14 | Below | Open |
| `DeckPlanTest.distantReadersGoInRounds` | 10 and 11, of 12 | The distant p95 is 1,982 and 2,245 ms, against 1,920. Not traced | Open |
| `ContentionTest.hotWritersWaitForOneReaderAtMostAndReadersRunTwice` | 6, 12 | Not traced | Open |
| `SlowMachinesTest.nobodyIsBlamedWhenEveryMachineIsSlow` | 10, 14 | One conviction with slow CPUs. Not traced | Open |
| `SlowMachinesTest.nodesThatAllStopAtOnceDoNotWaitForEachOther` | 4 | One node runs after a second. Not traced | Open |
| `SenselessCallsTest` | 12 | The gauge shows a commit in flight. Not traced | Open |
| `OverloadTest.aFloodIsServedAsFastAsAFullLoadAndThePlanKeepsChanging` | 13 | 30, where it demands more. Not traced | Open |
| `BusyPagesTest.onlyAnObjectThatEveryCommitChangesIsHot` | 14 | Not traced | Open |
| `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` | None of 20 | | Not reproduced |
| `PeakUnderFaultsTest.aFrozenLeaderIsGotOverInTwoSeconds` | None of 20 | | Not reproduced |

## A change waits for two long readers

A reader that expects to hold for 80 ms counts as quick, and may then take 500. A round that opens meanwhile passes the deferred commits that wait for it, so they waited up to 950 ms.
`ReservationsTest.aChangeThatHasWaitedForALongReaderDoesNotWaitForARoundAsWell` shows it, and is expected to fail.

Keeping a round behind any deferred commit that had waited 40 ms did not help: 7 of 14 seeds failed, and it was dropped. The traces also show changes that wait for two such quick readers in turn.
