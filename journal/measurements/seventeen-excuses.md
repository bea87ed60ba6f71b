# Where the checkers' seventeen excuses stand

A model review of the code listed the excuses that checkers and tests gained while 0.5.0 was built, as D1 to D17. The first work on them is in
[the simulation's](excuses-in-the-simulation.md), [the torture run's](excuses-in-the-torture-run.md) and [the audit's](../bugs/the-audits-excuses.md) entries. "Earlier" below means evidence from there, which was not repeated.
A *planted fault* is a change to the product, and a *planted record* is a history written for a checker's test.

| | the excuse | state | evidence |
|---|---|---|---|
| D1 | A wrong clock excused any error and refusal of a time | **Narrowed.** An error now counts only in its own direction, and 2 s in the other | Planted fault, slow clocks date commits ahead: 7 of 60 seeds fail, and none with the earlier checker (both with more clock faults than usual). Doubt that lasts an hour fails `ClocksTest` |
| D2 | Distant index keepers were moved near | **Removed** | Seed 708435 then found [a real bug](../bugs/a-view-fetched-for-each-read.md) in just such a client |
| D3 | A full disk excused any shard, for one long span, and no pause failed a run | **Narrowed.** A shard is excused only while it is on a full disk, as seen every 200 ms, and for 2 s more. A pause of over 31 s fails the run. The goal of 1.5 s is only reported | Planted records in `CheckerTest` and `FullShardsTest`. No planted fault. One real run passes |
| D4 | A bulk load may take a round trip for each object | **Kept in the seeds,** since the promises bound each fetch and not a body. Scripts now bound the round trips | `BulkRoundTripsTest` catches both faults that the seeds missed, with 8 and 97 round trips for 1, and views that hold no evicted pages. `BatchOnATinyCacheTest` allows a scattered batch 9, and catches a planted 75 to 685. Only 5 batches of bulk loads ended in 300 seeds, too few to set a tighter pace by |
| D5 | Any outage excused undated commits | **Narrowed** | Earlier: a planted record for the torture run, and nothing for the simulation |
| D6 | Any full disk excused a refusal, the loader gave up and ignored errors, and scripts used only overfull disks | **Narrowed.** The loader offers all its cargo, and its errors count unless they are `Overloaded`. It keeps its timeout of 5 s. `SalvageTest` has a merely full disk | Planted fault, a full disk never reports what it drops: 6 cases of `HistoryShortOfRoomTest` fail. The seeds, which missed it, have no new check. Nothing was planted for the loader or for salvage |
| D7 | Cases expected undated commits, and `ClusterClock` had no test class | **Closed.** Those commits are undated as promised | `ClusterClockTest` catches four planted faults: one clock too many, a majority of the heard only, answers from before a step, and answers that never age |
| D8 | Logged writes were tried only beside an overfull replica | **Closed.** The other cases went with their rule | Earlier: a case in `LoggedWritesTest`. Nothing planted |
| D9 | `history_fetching` may stay above 0 until a checkpoint | **Kept.** The gauge is defined to count what is fetched and not yet saved. The other cases follow [one horizon](../decisions/one-horizon.md) and the promised refusal for overload | `HistoryTest` catches two planted faults: a node without room says that it fetches, or goes on asking |
| D10 | Two tests avoided real faults, and four bounds were eased | **Partly kept.** `SlowDisksTest` is restored, and `FullStackTest` is expected to fail. The eased bounds stay, but `LargerClusterTest` has a second case with a fixed 12 s | Planted fault, 3 s between referrals at the leader: the new case fails on 4 seeds of 5, and the old on 3 |
| D11 | The oracle does not hold an undo to an index's nodes | **Kept.** It checks the keys | Planted fault, an undo leaves out one of several entries: 9 of 100 seeds fail. An undo works by entry, so no promise says which nodes it writes |
| D12 | Programs on real nodes were deleted | **Partly restored.** The three on snapshots pass in `KnownBugsTest.staysFixed`. Two were adapted, to the one horizon and to full disks that take only commits which delete. The other twelve stay deleted | Planted fault, a closed snapshot stays pinned: one of the three fails. Nothing was planted for the other two |
| D13 | Tests of reservations, redo, distant reads and the throttle were eased | **Partly kept.** The deleted test's load is back in `DistantWritersTest`, without the counter of pooling, which is gone. A read's second round trip is within the promises. A slow request still has no place after 2 s, and a redo may give new ids. One replica may decline, and refused writers have a test that is expected to fail | Planted fault, no throttle: `WriteThrottleTest` fails. Planted fault, a third round trip in a distant read: `DeckPlanTest` fails. Nothing was planted for the rest |
| D14 | Any stall excused a late call | **Narrowed** to time without the CPU | Earlier: two planted records. It uncovered a known issue |
| D15 | Any thread's fetch gave a call two more timeouts | **Left in the audit** for typed writes and sessions, since `ClientStats` does not count by thread. A script checks the exact bound | Planted fault, a second timeout after the body: both cases of `TimeoutBesideFetchesTest` fail |
| D16 | Short timeouts could fail, and faults allowed any number of attempts | **Narrowed** | Earlier: two planted records |
| D17 | Any commit of the admin or an alternative passed | **Narrowed** | Earlier: two planted records |

## What the narrower checks showed

Seeds 1 to 1,500 pass at `c0d29c66`. The real run was `small-disks` on three nodes, with seed 811 and two workstations of two threads: 118 errors, all excused, and a longest pause of 263 ms. It now takes about four minutes.

To provoke false alarms of D1, 500 seeds ran with two fifths of all faults made steps of clocks. No check of times failed.

One of those, 900444 at `c0d29c66`, failed with "a bulk load falls behind its round trips". [The client was at fault](../bugs/a-scattered-batch-fetched-its-pages-many-times.md).
