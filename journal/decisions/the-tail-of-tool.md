# What the slowest transactions of `tool` waited for

**The problem.** With 150 workstations, `tool` [carried its load with a p99 of 381 ms for reads and 717 for updates](writers-of-a-table.md#the-workload-tool). Its limits are 25 and 50.

**How it was traced.** A temporary patch wrote a line for every transaction: its kind, its time in the workstation's queue, each request that it waited for with the calling classes, and the time between.
It took two lines, in `Session.await` and `StepRunner.transact`. Counts came from 10 workstations on six busy cores, and times from 150 on 32 quiet ones. All figures are single runs.

| cause | how it showed | change |
|---|---|---|
| **The generator's collector.** 38 workstations share a JVM that is told of six cores, so Shenandoah had one concurrent thread | It ran for 11 to 15 s of every 15, yet its log had no long pause. `-Xlog:gc+stats` showed *pacing*: with 25 workstations, threads that allocated slept for 9 s in all during one cycle of 3 s | For records, half the cores may collect, cycles begin at a quarter free, the heap is touched first, and pacing is off (`WorkerJvm`). This holds for `drift --typed` too |
| **An abort spiral of edits.** An edit read the plan, which changes every 20 ms, and only its save reserved it | Up to 5 tries at a light load. Up to 75 on full cores, where each try lengthens all others, and the plan's writers queued for seconds | `EditReserver`, below |
| **A chain of misses in the search for a box.** It lands on a leaf for each run of cells | Up to 16 fetches in a row. A run that ended with its leaf also fetched the rest of the branch | One fetch for each level of the tree (`Grid.prefetch`). An open-ended scan of a table fetches ahead only from its third leaf |
| Keys were derived twice for every index of every written member | An eighth of a session's CPU | An index whose fields are unchanged is passed over |

The box alone took the p99 of round trips from 15 to 6 for a read, and from 23 to 10 for a review. Requests fell from 6.6 to 5.4 a transaction.
A session's lock, splits, sums and reservations' time limits did not appear among the slow transactions.

## Edits that reserve

A session may stand for hours, so edits reserved nothing. But a program that saves at once is an update in two calls, and needs what an update has.

| option | result |
|---|---|
| Read the plan in the body of `save` | Not tried. It changes what the edit means, and would make the workload easier |
| After a clash on a hot object, the next try reserves that from its first call | At most 2 tries with 10 workstations, and 4 with 150. But 43% of the edits that read the plan still ran twice, and those were the p99 of all updates |
| **And a first edit reserves at its first hot read, if this client's last save ended within 100 ms of its edit** | The save takes that reservation over, so there is no further round trip. In `SavesBesideThePlanTest`, edits of 40 ms clash 3 or 4 times in 50 |

A wrong prediction holds up the plan's writers once, for the reservation's limit, and is not made again until another save has been quick. Nobody renews these reservations.
Edits that write the hot object reserve nothing: its writers would queue for whole edits.

| 150 workstations, 35 s of warm-up, 15 s | read p50, p99 (ms) | update p50, p99 | hot write p99 | a server core-second |
|---|---|---|---|---|
| Before | no result within 110 s | | | |
| The box, and reserving after a clash | 6.4, 76 | 21, 197 | 152 | 932 |
| And the collector's options, which were only measured together | 5.0, 14 | 16, 52 | 21 | 1,237 |
| And the first edit's reservation, and unchanged keys | no result: stopped after 125 s, in its audit | | | |
| `drift --typed` in that last state, an hour after the first three rows | 3.0, 9.7 | 5.4, 15 | 11 | 1,608 |

The first three rows ran with the tracing patch. In the third, updates that read the plan had a p99 of 70 ms, and the others 38. That is what the last changes aim at, **but they have not been measured at this size.**

## Wrong guesses

- Long pauses of the collector. No run at a load that the cores could carry had one.
- That pacing is idle in the generational mode, since the last cycles of a log showed none. The option was taken out, and put back.

## Left to do

- Run `./keelson bench --workload tool --workstations 150 --warm-up-seconds 35` on 32 quiet cores. It takes over two minutes.
- Decoding a member copies its bytes three times: out of the page, without its mark, and into its `Blob`. That is 40% of what the generator allocates.
- The rest of a session's CPU is flat, about 5 ms for 1,100 reads and 27 writes.
- A look-up by tag misses in two of three cases, since neighbouring tags lie in 131 trees.
