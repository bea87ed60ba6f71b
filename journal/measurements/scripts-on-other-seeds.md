# Tests that failed now and then

Every commit shifts the simulation's schedules, so a script that fails on some seeds can fail on any commit. `-Dkeelson.seed` gives `Scene` another seed.
All scripts were run on 50 others, and those below on as many as it says. The whole suite passed twice beside testers' loads, at `cdc14dac` and `cc1c8f8f`.

## Scripts

| script | seeds that failed | cause | now |
|---|---|---|---|
| `SavesBesideThePlanTest`, four tries | 10 of 10 | [A session reserved only what was called hot](../bugs/saves-clashed-until-the-plan-was-hot.md) | 0 of 12 |
| `HotObjectTest.besideLongReaders...` | 8 of 16 | [Wrong guesses of a reader's length](../bugs/a-change-waited-for-two-long-readers.md) | 0 of 52 |
| `ContentionTest.hotWritersWait...` | 6 and 12 | The same | 0 of 66 |
| `SlowMachinesTest.nobodyIsBlamedWhenEveryMachineIsSlow` | 11 of 51 | [Skipped pulses](../bugs/a-throttled-node-blamed-itself.md) | 0 of 52 |
| `SlowMachinesTest.nodesThatAllStopAtOnce...` | 6 of 51 | [A report that only leaders took](../bugs/a-stopping-leader-waited-for-stopped-peers.md) | 0 of 52 |
| `LocksTest.closingACheckout...` | 4 of 12 | The script waited for a gauge to show its commit, and never saw that. It now closes the checkout as the commit arrives | 0 of 14 |
| `BusyPagesTest.onlyAnObjectThatEveryCommitChangesIsHot` | 2 of 51 | The script saw no pushes, so it judged by one answer, which could be empty. It now judges all of them. The trace also found [a bug](../bugs/a-hot-object-on-a-busy-page-cooled.md) | 0 of 52 |
| `SenselessCallsTest` | 3 of 16 | A gauge is up to 100 ms old, so it could show the script's own last commit. It is now read before that commit, and 120 ms after | Those three pass |
| `OverloadTest.aFloodIsServed...` | 13 | Not traced. The plan got 30 changes, where it demands more. Random arrivals alone offer so few once in 600 cases | Not reproduced on 16 |
| `PeakUnderFaultsTest.aFrozenLeaderIsGotOverInTwoSeconds` | 1 of 17, before 0.5.0 | Not traced | Not reproduced on 52 |
| `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` | 1 of 8, before 0.5.0 | On seed 32 the leader calls itself slow for its full link and hands over, and so does its successor. 229 calls end unavailable or in doubt, where under 96 may | [Fixed](../bugs/staged-writes-buried-a-feed.md) |
| `SixServersTest` | 1 of 3, before the window was tuned | Not traced | Not reproduced on 8 |
| `DeckPlanTest.distantReadersGoInRounds` | 10 of 60 | [A referral in the middle of a round](../bugs/a-referral-made-a-distant-reader-miss-its-round.md) | 0 of 60 |
| `DeckPlanTest`, distant writers | 9 of 20 | [A round and a pause each](../bugs/distant-writers-queued-for-rounds.md). On seed 18, twelve arrive in 2.6 s, and their rounds take half of the next six seconds | **Open:** 1 of 52. `aBurstOfDistantWritersGetsThroughInEightRoundTrips` stages that burst, and is expected to fail |
| `SlowDisksTest.anElectionTakesAFewFsyncs` | 3 of 300 | [A voter's lucky fsync](../bugs/a-voter-stood-against-its-candidate.md) | 0 of 300 |
| `StarvedNodesTest.updatesOfSeparateObjectsDoNotTimeOut` | 3 of 20 | As the nodes slow down, each client pings and dials several times before it has learned that answers queue. Steps grow to 2 to 4 s, and almost nothing commits for 22 s, on a passing seed too. A first update needs four or five requests in turn. No fix was tried, since the same timers decide how soon a dead node is left | **Open,** but [rarer](../decisions/a-client-keeps-its-place.md): 1 of 100. `...OnAnySeed` also tries slower nodes, and is expected to fail |

## Seeds 101 to 150

All scripts ran on these at `0f8fce2a`. None of the failures that were traced is a wrong answer. Those that are not marked as mended can still fail when a commit shifts the schedules.

| script | seeds | at fault | why |
|---|---|---|---|
| `ClocksTest.readingsThatWaited...` | 102 | The script | Its pause of 250 ms cost the leader its office. The next one dated by its own clock, which was right within the promise. **Mended:** no other node's campaign is heard. 0 of 50 |
| `UndatedTimesTest.commitsFollowClocks...` | 109, 117 | The script | The clocks went back by more than a commit took. Times do not follow so small a step, so one was repeated, and was 1 ms ahead. Traced on 109. **Mended:** the clocks make up each step back before the next commit. 0 of 50 |
| `ClocksTest.theFirstCommitsAfterAFailOver...` | 129, 132, 134 | The script | With round trips of 4 s between nodes, six campaigns took 40 s and the call needed 20 more. The simulation waits a minute for a call whose timeout is five. Traced on 115 of a later commit. **Open.** With the call's own timeout it passed on all 50, but that is a raised limit, and was undone |
| `BulkTest.aBulkCommitThatSlowDisks...` | 8 of the 50 | The script | The client left its gateway after 4 s of stuck disks. The commit was sent once, and `Resolve` told its number, while the script waits for an answer to `Commit`. Traced on 102 and 103. It now counts the requests, and takes either answer. It still fails on 138 and 140, of 61, where the stalls cost the leader its office. On 138 the commit is then sent again. On 140 the script asked for a leader when there was none. It now keeps its gateway: 0 of 80 |
| `BulkTest.theWritesOfABulkCommitThatLoses...` | 123 | The script | The bulk commit came before its rival. Its gateway's links now stall until the rival has committed: 0 of 100 |
| `HeatTest.anUpdateReservesAfterTwoLosses...` | 124 | The script | The rival did not commit within the 6 ms that the body slept. The update's link now stalls until it has: 0 of 100 |
| `SettlingTest.aWorkstationThatAlsoChanges...` | 104, 112, 124, 144 | The script, by reading | A referral to the leader takes three more queued changes of the hot object than other commits. At 25% that is chance |
| `FullLinksAndDisksTest.theDisksAreFull` | 109, 126, 128, 142, 145 | **The system** | A node is judged slow, the staged writes then double, and nothing commits for 4 s, which is the callers' timeout. Seen on 25 of a later commit. **[Fixed](../bugs/bursts-onto-full-links-and-disks.md):** 0 of 200 |
| Three other cases of `FullLinksAndDisksTest`, `TableWritersTest`, `ContentionTest.hotWritersWait...` and `DeckPlanTest.aDistantSaveIsLate...` | One each | Not traced | Each missed a bound on errors, attempts, waits or handovers |
| `StarvedNodesTest`, a restart and one sum | 5 and 2 seeds | Not traced | Both loads are known issues when they are a little heavier |

Some scripts on contention bound a random load, and have no order to force. Their failures are the system's, and were not traced. They were run before and after [races](../decisions/quick-updates-race.md):

| script | before | after |
|---|---|---|
| `ContentionTest.hotWritersWait...` | 2 of 50 | 4 of 50 |
| `TableWritersTest.underOneAttempt...` | 2 of 25 | 1 of 15 |
| `DeckPlanTest.aDistantSaveIsLate...` | 1 of 50 | 1 of 26 |
| `SettlingTest.aWorkstationThatAlsoChanges...` | 1 of 90 | 0 of 21. On a quick network the plan was just at the threshold of heat, by reading. Beginning with ten hot changes did not mend it |

Later, `SixServersTest` passed on seeds 101 to 106. On seeds 201 to 208 the four scripts above and `FullLinksAndDisksTest` passed, but for one case of [an open transaction](../bugs/bursts-onto-full-links-and-disks.md#what-remains). `ClocksTest.theFirstCommitsAfterAFailOver...` failed on two of those eight, as before. The other scripts were not run again on other seeds.

## Seeds 301 to 352

Seeds 301 to 312 ran at `d412b9de`, and the other forty at `0055768e`, after the two mends below. Four cores could not run everything on all of them.
Of 605 scripts, the 487 that take up to 1.5 s ran on every seed, 89 on every third, 20 on every tenth, and the nine longest on every 25th. Those that choose their own seeds, or are expected to fail, were left out.

**So not all scripts pass on 50 seeds.** Of 8,922 cases 29 failed before the mends, and 21 of 30,826 after them. None gave a wrong answer or lost data. All but the mirror's missed a bound on time, requests, attempts or sessions.

| script | failed | at fault | why |
|---|---|---|---|
| `ChoiceOfGatewayTest`, seven scripts | 16 of 120 cases | The script | They assume equal nodes. But one gateway in twelve gets a thread that waits 640 µs a step, and the leader sheds that node. **Mended** by `Cluster.makeThreadsAlike`: 0 of 402. That narrows them, and hides [a limit](../decisions/the-leader-moves-workstations.md#what-is-left) |
| `LongOutageTest.aSiteWithFullDisks...` | 7 of 12 | **The system** | A mirror judged its own disk by its last report, and so gave up the last cut just after the disk had filled. The first guess blamed the script, and a second's pause in it passed 12 seeds. **Fixed:** it asks the disk. 0 of 40 |
| `RecentViewsTest.aRedrawNeverWaits...`, with 40 KB | 18 of 52 | The system | A `Fetch` and the next `Sync` of a distant viewer can span four ticks. `Liveness` then probes with a `Sync` of its own, though one is under way. That makes five requests a second, not four. Traced on 304. **Open.** Skipping that probe would change how soon a stalled gateway is left, and was not tried |
| `SavesBesideThePlanTest.anEditThatOutlasts...` | 1 of 52 | The system | One edit took 24 tries. Each failing save takes a reservation of its own for 3 to 7 ms, and `TurnLimits` took those for the usual hold. So each try of 45 ms was cut off after 9 to 25. [**Fixed** since.](../bugs/a-sessions-retries-were-all-cut-short.md) At the time, [numbering a session's reservations as an update's are](a-sessions-retry-keeps-its-id.diff) did not cure it. Two attempts to stage it, with quick edits beside or before a slow one, needed at most three tries, so it has no test |
| `LargerClusterTest.theLeaderSendsItsWritersAway` | 4 of 52 | Not traced | One writer stays at the leader. The script adds writers until the leader has four: 23 on seed 1, and 47 and 68 on two that fail, where each writes only every 6 or 9 s |
| `PeakUnderFaultsTest.aFrozenLeader...` | 1 of 52 | Not traced | The worst wait in the third second was 260 ms, against 150 |
| `StarvedWorkstationsTest.theyHoldUpFew...` | 1 of 17 | Not traced | The writers' median was 3.3 times the usual, against 3 |
| `TableWritersTest.underOneAttempt...` | 1 of 18 | Not traced, as before | 8.7% were lost |
| `ContentionTest.hotWritersWait...` | 1 of 17 | Not traced, as before | A reader ran three times |

## Other tests

| test | state |
|---|---|
| `SimulationTest` | Of 1,200 new seeds one failed, by [a mistake of the checker](../bugs/the-clock-check-counted-a-node-that-had-left.md). Later runs are [below](#ten-thousand-new-seeds) |
| Torture runs whose calls time out on overloaded cores | **Open,** and [traced no further](../decisions/calls-that-timed-out-in-torture.md). Those that queue for a hot object now [say so](../bugs/queued-updates-timed-out-as-unavailable.md), and still count as errors |
| Torture runs that lost history after `small-disks` | Seed 811 with that fault passes on three nodes, and on four, where no disk became full. The options of the run that failed were not recorded. [Seed 61002](#twelve-torture-seeds) failed in that way |
| `ScrubTest` | Failed once on busy cores: it demanded a node that waits for nothing, while that was still mending its history. It now waits for that one state to end |
| The audit on overloaded cores | Not looked at here |
| `MovingGatewaysTest`, `FlowControlTest`, `ContainmentTest`, `CertificatesTest` | All but `ContainmentTest` were run once on four cores beside simulations, and passed. They are unchanged, and still assume that nothing stalls for seconds |

## Ten thousand new seeds

Seeds 700,001 to 710,000 ran at `2acd9ce1`. None gave a wrong answer or lost data. Two failed. Both are fixed, and kept as scripts.

| seed | failure |
|---|---|
| 701915 | Commit 70 is undated, though most clocks were heard to agree: [a brief agreement ended the wait](../bugs/a-brief-agreement-ended-the-wait-for-clocks.md) |
| 708435 | The recovery took over a minute. The last fault was a drain, and one client had a round trip of about 160 ms: [a view fetched for each read](../bugs/a-view-fetched-for-each-read.md) |

Of seeds 800,001 to 810,000 at `0f8fce2a`, one failed, by [a mistake of the checker](a-checker-forgot-an-edit-in-doubt.md). Seeds 900,001 to 910,000 all passed at `f276d737`, in one run.

## Twelve torture seeds

Seeds 61001 to 61007 and 61011 to 61015 ran once each, with all faults, on three to five nodes and 8 or 12 busy cores. The code was `73302873`. A thirteenth was stopped early to free its cores.
They acknowledged 1.3 million transactions, lost no commit and gave no wrong answer. Eleven passed.

**Seed 61002 failed with `HISTORY_LOST`.** After `small-disks`, the history began after commit 63,782, where the checker allows 63,466, by which the cargo had been deleted. That is about half a second of commits.
The cargo had filled the history's share, so dropping was due. `Retention` drops whole spans, and the one with the last deletions most likely held those 316 commits too. That is by reading: the span was gone.
The promise says when history may go, and not how much. But the checker cannot see where a span ends, and any margin would be a new excuse. So it is unchanged, the seed was not run again, and this stayed open until [the cause was found](../bugs/a-mass-deletion-took-later-history-with-it.md).
