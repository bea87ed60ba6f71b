# Audit

A separate check of the promises, written from the user docs and the public signatures, without the code or the torture
checker. Its programs are not in the repository. This is the second audit; [the first](#what-the-first-audit-found) is at the end.

The commit checked is `7f2df03`. No commit was lost, and no read was stale, mixed or wrong. **One check still fails:** in a flood
of 3,000 threads on one client, on overloaded cores, calls with a timeout of 3 s waited up to 3.2 s longer. A backup that failed
when one node died was fixed on the way.

## Method

Client processes recorded every run of every body against node processes with TLS. Each value names the run that wrote it.
The checker takes the commit numbers as a claimed serial order, replays it, and holds every read and the clock against it.
Eight doctored records were each caught: a lost commit, a stale read, a lost update, an aborted value, a mixed picture, a
watch out of order, a broken lock and a commit while cut off.

- **The small run** has 68 objects and 19 faults: kill, stop, freeze, wipe and roll back the leader; kill and freeze a follower;
  kill all and freeze all; kill all and roll back the leader; wipe or roll back a node while the only other witness of its commits
  is frozen; back up; vouch; kill and freeze clients; flood. On five nodes it has five replicas, and a fault of one node strikes two.
- **The large run** keeps rewriting 40,000 objects (80 MB) on heaps of 640 MB, and creates and deletes others. It has three replicas
  and 12 faults: kills of one node and of all, wiped and old disks, a kill during a refill and one during a backup, and a disk limit
  below what is used. Most kills come within 20 ms of a new file in the store. Snapshots of 8 and 28 s are always open. One client
  has 48 threads and one has two, with offline views and returned values kept while the cache changes. For a while 400 threads update
  four counters, and 900 threads on 60 clients overload the gateways. On the three nodes that made 150 checkpoints of 2.3 GB, 744 MB of
  merges, 48,204 deferred updates and 18 referrals.
- **A script of 89 single checks** covers rights, limits, leases and the cache file.

## Runs

Two or three ran at once on twelve cores, at load averages of 22 to 44. The overrun is the longest wait past the timeout outside
bodies, and may be 2 s. The pause is the longest of any client over the faults that callers should not notice.

| commit | run | calls | commits with writes | pause | overrun | result |
|---|---|---|---|---|---|---|
| `7f2df03` | small, 3 nodes | 220,486 | 93,017 | 1.21 s | 0.07 s | Passed |
| `7f2df03` | small, 5 nodes | 137,633 | 57,242 | 2.59 s | 3.17 s | **Failed:** the timeout |
| `7f2df03` | large, 3 nodes | 143,478 | 84,846 | 0.69 s | 0.02 s | Passed |
| `9888b30` | small, 3 nodes | 214,359 | 89,730 | 0.99 s | 4.88 s | Failed: the timeout |
| `9888b30` | small, 5 nodes | 142,208 | 59,282 | 2.72 s | 4.57 s | Failed: the timeout |
| `9888b30` | large, 3 nodes | 151,952 | 89,803 | 0.84 s | 0.01 s | Passed |
| `9888b30` | large, 5 nodes | 186,677 | 115,313 | 1.42 s | 0.79 s | Passed |
| `9888b30` | the 89 single checks | | | | | Passed |
| `3a540ab` | small, 3 nodes | 235,506 | 100,373 | 1.04 s | 0.08 s | Passed |
| `3a540ab` | large, 3 nodes, twice; the second | 57,382 | 22,436 | 0.38 s | 0.01 s | Both failed: the backup |

Only the client differs between `9888b30` and `7f2df03`. Two runs at `9fe1740` were stopped unfinished when a fix arrived. In the large
five-node run the audit's own two salvages collided on one folder, so the record was checked afterwards with one of them, and with
the backup timed by its whole fault.

`./keelson torture --faults all --seconds 180` had 354,285 transactions, 43 faults and a longest pause of 0.86 s at `7f2df03`, and
416,146, 45 and 1.13 s at `9888b30`. Neither had a lost commit or a violation.

## Promises

| promise | checked by | result |
|---|---|---|
| 1. Acknowledged commits survive | The replay, and a new client's read after killing all nodes. Deleted objects stay deleted | Held |
| 2. Strict serializability: cached reads, snapshots, index ranges, blind writes, shared clients | Each run has a place in the order that agrees with real time | Held |
| Discarded runs and offline views are never mixed | Each has a moment at which all that it read was current | Held |
| Values are immutable | 2,811 values and byte arrays, compared again after later changes | Held |
| 3. No effects without a commit | Nobody reads a rerun, abandoned, thrown, refused or fenced write | Held |
| Commits in doubt resolve | Another process resolved 686, and the data agrees | Held |
| 4. A cut-off client reads its cache and cannot commit | All nodes frozen or dead | Held |
| Locks exclude, outlast a node, and lapse within 10 s | 3,630 recorded locks; a killed, frozen and revoked holder | Held: 7.4 s at most |
| 5. Overload gives no wrong result, and passes | The flood and the 900 threads, in the same record | Held |
| A full disk refuses writes and loses nothing | `disk_limit_bytes` on all nodes, under load | Held. Reads went on |
| Updates of busy objects get their turn | 400 threads on four counters, with the leader killed | Held: no error, 10.7 s at most |
| The timeout bounds a call | At most 2 s over outside bodies, and 5 s over with them | **Failed in the flood** |
| Losing a node gives no error | `read` and `update` during each such fault | No error |
| The pause is under 1.5 s (a goal, for one node) | The same | Met for one node. Missed with two of five frozen for 3 s |
| Watches come in order and miss nothing | 150,341 deliveries, and the last against the final state | Held |
| A long snapshot stays readable | 25 during the large run | Held. The 7 that failed each met a kill of all nodes |
| A backup, export or salvage is one picture | Checked as a read; the backup with the leader killed, then restored. Each of three disks alone salvaged to the final state | Held since `9888b30` |
| The cache file and the cache's bound | Reused after kill -9 and against a restored database; a second user refused | Held: 3 kB fetched for 20 MB |
| Rights | Reader, writer, foreign, missing and revoked certificates | Held |
| Limits | At and just past each, except reads and nesting | Held |
| An empty disk is not served | All disks wiped | The cluster waits |

Not checked: fsync (no power was cut), zones, more than five nodes, more than one machine, data larger than memory, a disk that is
really full or that frees itself, more snapshots than the cap allows, changing records, import, the limits on reads and nesting, bounds
on the servers' memory, a client that stops reading its socket, and any speed. Partitions other than by freezing, damaged files, and
adding and draining nodes were left to torture this time.

## What it found

- **A backup failed when one node of three was killed,** in both of two runs: "no longer has the versions of that snapshot". With heaps
  of 320 MB and no fault, two new snapshots failed 0.5 s after they were opened. Past a cap that the docs did not state, the newest pins
  were dropped at once, and closed snapshots counted as much as open ones. After `9888b30` the three large runs and the run at 320 MB
  passed. [Operations](../docs/operations.md#long-snapshots) states the cap that remains.
- **A flooded client overruns its timeout. This is smaller, but open.** At `9888b30`, 4 of 8 floods run apart from the audit overran by
  more than 2 s, the worst by 7.9 s with 3 commits in 4,774 calls. Sleeping threads in that process woke at most 0.22 s late, and over
  2,300 virtual threads were blocked on the session's monitor. `7f2df03` replaced it with a lock. Three such floods then overran by 0.03,
  2.07 and 0.04 s, and in the five-node run 1,292 calls were more than 2 s over. Other clients stalled for seconds in that flood too, so
  lack of CPU may be the rest; that was not shown. The first audit's looser check, 5 s with bodies, failed at `9888b30` and passes now.
- **Still not explained:** pauses of 2.6 and 2.7 s with two of five nodes frozen for 3 s.

## A bound that changed after its test failed

`d654952` changed the least time for which `ContentionTest` expects a frozen holder to delay a writer, from 100 ms in all five cases.
The old bound was wrong where the leader dies at once: a reservation may be lost with its leader, and nothing promises that a writer waits.

| the leader dies after | the writer waited | old least | new least |
|---|---|---|---|
| 0 ms | 50 ms | 100 ms | 10 ms |
| 300 ms | 396 ms | 100 ms | 310 ms |
| 600 ms | 943 ms | 100 ms | 610 ms |
| 900 ms, or never | 943 ms | 100 ms | 710 ms |

The limit of 2 s and the checks of the outcome are unchanged. The test is stricter in four cases. In the first it is weaker, and no longer
shows that a reservation stood, which the others do from the same start.

## What the first audit found

It checked `a6b9316` with the small run on three and five nodes, a run that added and drained a node and damaged a log, the single
checks, and 240 s of torture. No commit was lost and no read was wrong. Its backup held only 17 kB.

- **A large commit across shards failed on a healthy cluster.** 20,000 objects of 1,000 bytes ended after 30 s with "does not
  have a majority". The first shards filled the replicas' windows, and the rest waited for a timer that fired too seldom.
  Fixed in `478a56a`, with a test that fails without it.
- **The timeout bounds each step of a call, not the call.** In the flood, 1,197 calls with a timeout of 3 s took over 8 s, and
  the longest 11.6 s; one with a timeout of 2 s took over 7 s.
  Since `3a5ea98` an update's turns and commits share one timeout, while each fetch and sync keeps its own. The worst overrun
  was then 2.7 s, on a less busy machine. The flood commits little: 579 of 5,205 calls before, and 938 of 6,126 after.
- **A client without credentials gets `UnavailableException`,** where the guide said `AccessDeniedException`. It cannot tell
  that from a dying node. The message now names the cause, and the guide and the check expect it.
- **The docs left out** that a snapshot does not outlive a restart of all nodes, that a program cannot start offline, that a
  lapsed lock can show as a conflict, and that a revoked client's locks take their usual time to lapse.
- **Not explained:** the 2.84 s with two of five nodes frozen, and pauses of up to 1.85 s (three nodes) and 2.57 s (five) around
  a rollback in the first run, at a load average of about 75. The rollback's pauses were under 0.4 s in the later runs.
