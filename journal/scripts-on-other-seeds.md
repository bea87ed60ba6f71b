# Tests that failed now and then

Every commit shifts the simulation's schedules, so a script that fails on some seeds can fail on any commit. `-Dkeelson.seed` gives `Scene` another seed.
Most scripts were run on about ten others, and those below on as many as it says. The rest have not been run on 50, nor the whole suite three times beside a load.

## Scripts

| script | seeds that failed | cause | now |
|---|---|---|---|
| `SavesBesideThePlanTest`, four tries | 10 of 10 | [A session reserved only what was called hot](saves-clashed-until-the-plan-was-hot.md) | 0 of 12 |
| `HotObjectTest.besideLongReaders...` | 8 of 16 | [Wrong guesses of a reader's length](a-change-waited-for-two-long-readers.md) | 0 of 52 |
| `ContentionTest.hotWritersWait...` | 6 and 12 | The same | 0 of 66 |
| `SlowMachinesTest.nobodyIsBlamedWhenEveryMachineIsSlow` | 11 of 51 | [Skipped pulses](a-throttled-node-blamed-itself.md) | 0 of 52 |
| `SlowMachinesTest.nodesThatAllStopAtOnce...` | 6 of 51 | [A report that only leaders took](a-stopping-leader-waited-for-stopped-peers.md) | 0 of 52 |
| `LocksTest.closingACheckout...` | 4 of 12 | The script waited for a gauge to show its commit, and never saw that. It now closes the checkout as the commit arrives | 0 of 14 |
| `BusyPagesTest.onlyAnObjectThatEveryCommitChangesIsHot` | 2 of 51 | The script saw no pushes, so it judged by one answer, which could be empty. It now judges all of them. The trace also found [a bug](a-hot-object-on-a-busy-page-cooled.md) | 0 of 52 |
| `SenselessCallsTest` | 3 of 16 | A gauge is up to 100 ms old, so it could show the script's own last commit. It is now read before that commit, and 120 ms after | Those three pass |
| `OverloadTest.aFloodIsServed...` | 13 | Not traced. The plan got 30 changes, where it demands more. Random arrivals alone offer so few once in 600 cases | Not reproduced on 16 |
| `PeakUnderFaultsTest.aFrozenLeaderIsGotOverInTwoSeconds` | 1 of 17, before 0.5.0 | Not traced | Not reproduced on 52 |
| `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` | 1 of 8, before 0.5.0 | On seed 32 the leader calls itself slow for its full link and hands over, and so does its successor. 229 calls end unavailable or in doubt, where under 96 may | [Fixed](staged-writes-buried-a-feed.md) |
| `SixServersTest` | 1 of 3, before the window was tuned | Not traced | Not reproduced on 8 |
| `DeckPlanTest.distantReadersGoInRounds` | 2 of 12 | Partly traced. On seed 40, 16 of about 500 distant reruns lose the plan although they reserved it, and none of them fetched. Those that outlast their limit lengthen the round and the pause. Why they do is not known | **Open:** 2 of 52 (18 and 40), by about 5% |
| `DeckPlanTest`, distant writers | 9 of 20 | [A round and a pause each](distant-writers-queued-for-rounds.md). On seed 18, twelve arrive in 2.6 s, and their rounds take half of the next six seconds | **Open:** 1 of 52 |
| `SlowDisksTest.anElectionTakesAFewFsyncs` | | Two campaigns, where it demands one, on five nodes with fsyncs of 2 s. The election ends in time. Not traced | **Open:** 1 of 52 (6) |

## Other tests

| test | state |
|---|---|
| `SimulationTest` | Of 1,200 new seeds one failed, by [a mistake of the checker](the-clock-check-counted-a-node-that-had-left.md). Another 700 then passed. One cause is known to be open: [a batch on a tiny cache](a-bulk-load-behind-a-site-node-seemed-stuck.md). 10,000 new seeds have not been run |
| Torture runs whose calls time out on overloaded cores | **Open,** and [traced no further](calls-that-timed-out-in-torture.md). Those that queue for a hot object now [say so](queued-updates-timed-out-as-unavailable.md), and still count as errors |
| Torture runs that lost history after `small-disks` | Not reproduced. Seed 811 with that fault passes on three nodes, and on four, where no disk became full. The options of the run that failed were not recorded |
| `ScrubTest` | Failed once on busy cores: it demanded a node that waits for nothing, while that was still mending its history. It now waits for that one state to end |
| The audit on overloaded cores | Not looked at here |
| `MovingGatewaysTest`, `FlowControlTest`, `ContainmentTest`, `CertificatesTest` | All but `ContainmentTest` were run once on four cores beside simulations, and passed. They are unchanged, and still assume that nothing stalls for seconds |

## Ten thousand new seeds

Seeds 700,001 to 710,000 ran at `2acd9ce1`. None gave a wrong answer or lost data. Two failed. Both are fixed, and kept as scripts.

| seed | failure |
|---|---|
| 701915 | Commit 70 is undated, though most clocks were heard to agree: [a brief agreement ended the wait](a-brief-agreement-ended-the-wait-for-clocks.md) |
| 708435 | The recovery took over a minute. The last fault was a drain, and one client had a round trip of about 160 ms: [a view fetched for each read](a-view-fetched-for-each-read.md) |
