# The simulation and the torture run excused too much

Both had passed 0.3.0, in which independent model testers then found some 70 bugs. They lacked the workloads, and they forgave some of what they saw.

## What they still allow

| subject | before | now |
|---|---|---|
| Lost history, simulated | All of it, for the whole run, after any full disk or any share that was passed | Only what is older than its age limit; or older than a full share, if the commits can have filled it; or made before half of a shard's replicas stopped lacking it. That last reason is used in about 60 audits of 4,000 seeds |
| Lost history, torture | All of it, if a full disk met any other fault | All of it if a full disk met a lost one, or if most of a shard's disks were small. If the small disks' cargo can have filled the shares, only what came before its deletion ended |
| "Too old" | Ignored | `oldest()` must come to lie beyond that commit. A transaction or a snapshot must never get it |
| Wrong and refused times, simulated | Any, once one clock had been wrong | Only once a wrong clock was not outvoted by those it could hear. Each answer is held against the true order |
| Refused times, torture | Any, once most clocks had been wrong | Those asked meanwhile or within 30 s, those that the clocks skipped or showed, and those within a later fault. Never one that was refused before the clocks went wrong |
| A time that was answered | Could be refused later | Must get the same answer, also in a run whose disks were all rolled back earlier |
| A commit that resolves to unknown | Ignored | A failure, unless every disk was rolled back |
| Recovery, simulated | 90 s for each step | 60 s from the last fault until every client has committed |
| An error from `begin` or `save` | An abort | Only a conflict or a lock is. No fault excuses any error but those, unavailable, in doubt and overloaded |
| Errors in overlapping faults | All excused | Only if two of the faults strike nodes, or one alone would excuse them |
| The wait before the next disk is replaced | A gauge | What `status` says |

Two of the torture run's own rules raised false alarms, and were changed. The small disks' cargo can fill the other nodes' shares, since it counts again once it is deleted, and it then pushes out more than half of the commits.
And once history has been cut, an old commit may be unavailable while one node is down, as the manual says.

An independent reviewer found both changes too wide. The first let all history go, and the second excused any refused fetch in any fault of a run that had a cut anywhere.
Now the commits since the cargo's deletion must be there. And only the historian's questions about old commits may be unavailable: in a fault that takes a node away, by whose end history had been cut.

One excuse is still too wide: the simulation's `drainInARush` lets all history go. Without that, seeds 323 and 3475 of 4,000 fail. In 3475 a node was still fetching history when the disk was lost.
In 323 none was. Commits 599 to 601 wrote one object, and were staged only on the leaving node and on the one that lost its disk. The leaving node came back and served all three versions,
but afterwards no replica had the history that leads to 601, and `oldest()` was 601. So one lost disk and one crash, at the end of a move, cost all earlier history. No present value was lost. The cause is not established.

## Whether they can fail

Each fix was taken out alone, by a change of a line or two.

| bug | simulation | torture run |
|---|---|---|
| K31, a root set in a long `begin` | 5 of 300 seeds | Found in 60 s of kills, pauses and dropped replies |
| K32, a nested read | 23 of 300 seeds | Found in 20 s without faults |
| K34, a deferred commit in a move | 11 of 60 seeds that were made to run that drill, and none with the fix. About 1 seed in 60 meets it unaided | Not staged |
| K36, growth from one or two nodes | 3 of 300 seeds | `--founders` stages it. Not tried without the fix |
| K48, more data than the share | 1 of 40 seeds that were made to load it | `--ballast` stages it. Not tried without the fix |

Random faults did not find K34, so `DeferralInAMove` steers towards it. A view that threads share is in the torture run only: the simulation's threads all run on one real thread, to which a view's lock is reentrant.

## What they found

In 14,000 seeds: [a drained leader that won for ever](../bugs/a-drained-leader-won-again-for-ever.md), [late readings that outvoted a right clock](../bugs/a-wrong-clock-won-after-a-stall.md), and [a share that outran a read's pin](../bugs/a-full-share-outran-a-reads-pin.md).

K3, the one lost history with longer objects, was not kept and stays unexplained. With those objects, the two seeds that lost history had small disks on three nodes of seven. In the one that was traced, all three replicas of a shard were full at once, which the manual allows.

## Fixes that had no test

Each of these was seen to fail with its fix taken out.

| fix | test |
|---|---|
| History that does not fit holds up no move | `HistoryInAMoveTest.historyThatDoesNotFitASmallDiskHoldsUpNoMove` |
| A time among dropped commits. The epochs' dates have replaced that fix | `ClocksTest.aTimeAmongDroppedCommitsDoesNotLeadToOneThatWasDatedBehind` |
| A small leap of the monotonic clock | `ClocksTest.aSmallLeapOfTheLeadersMonotonicClockMisdatesNoCommit` |
| The cache file's directory is charged for | `PageLogTest` |
| One large commit at a time on a small heap | `IntakeTest` |
| A fetch of a page that cannot have changed | `ReadGuardsTest.fetchOfAPageThatCannotHaveChangedIsAnswered` |
