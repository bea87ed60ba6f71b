# An independent test of the speed changes for 0.7.0

An independent model tester, who wrote none of the code, had half an hour. It found **no lost commit, wrong answer, hang or crash of a node**. It found two longer waits, which break no promise.

All runs shared four cores of a virtual machine whose load average was 50 to 120 on 32 cores. They show correctness at a few hundred transactions a second, and say nothing of speed.

## The builds

Changes were still landing, so most builds are merges made for the test.

| Build | Commits |
|---|---|
| A | 357f9816 with the six authors' work as it stood just before it landed |
| B | 1faa4900, a96aac1c and f1254e17 |
| C | 47c9f7f9 and f1254e17 |
| D | 47c9f7f9, cd9f033a, 056b9b49 and a2be3205 |
| E | b9263114 and cd9f033a |
| F | a0cbd0a6, which also has the second site |

## What was read

The changes to product code up to build E. These suspicions were followed through the code, and came to nothing:

| Suspicion | Why not |
|---|---|
| The feed acknowledges a commit whose writes only the log has (I1) | A kept decision still waits for the leader's result |
| An acknowledgement overtakes its invalidations (I5) | The answer waits for the end of the step |
| One batch holds places of two rounds, or a resend confirms one | A new round first flushes every outbox, and a resend has no place |
| A new leader validates against too few changes (I2) | It refuses as too old, and the client catches up and sends again |
| The filter of held pages loses one while it is rebuilt | New pages go into both filters |
| A copying replica serves a version that it skipped (I4) | An older version is declined, and no history covers a copy |
| A page repair puts back a replaced version | It gives up unless the decisions since its snapshot are kept |
| A deposed leader fails on a roster that names nodes it has no report of | It is told a roster only after it has reported, and by then it has stopped judging |
| A client of 0.6.0 fails on a stamp that it did not ask for | It takes the stamp, and does not count it as an answer |

## What was run

| Build | Run | Result |
|---|---|---|
| A | `torture`, 5 nodes, seed 9101, 9 faults | 17,440 transactions, no violation. 2 calls failed |
| A | `torture`, 3 nodes, seed 9102, 7 faults and a restore | 28,409, no violation |
| D | `torture`, 5 nodes, seed 9103, 11 faults | 62,611, no violation |
| F | `torture`, 3 nodes, seed 9104, 10 faults | 16,317, no violation. 2 calls failed |
| A | Rolling upgrade from 0.6.0, 5 nodes | 28,893, no violation and no failed call |
| E | The same, 4 nodes | 48,631, no violation and no failed call |
| C | `simulate --from 910001 --seeds 400` | None failed |
| B | `bench`, `crowd`, 5 nodes, the leader killed | Checks passed, 64,254 writes audited |
| B | `bench`, `peak-b`, 4 nodes, a follower down for 20 s | Checks passed, 187,690 writes |
| B | `bench`, `peak-b`, 4 nodes that return with stale, old and empty disks, one killed again 9 s after its empty start | Checks passed, 95,546 writes. Exports through all four nodes were equal. 2 calls were refused |
| E | Four lock holders, two of each release, while each of 5 nodes freezes for 8 s | 6,581 commits, no error, all locks held. The longest pause was 0.44 s |

In both upgrades, clients of both releases ran `torture record` throughout. Every other node was killed and not stopped, and one went back to 0.6.0 and forward again. After `upgrade finish`, one node was killed and another wiped.

Five faults were put into build B together, and each failed the test that is meant for it: acknowledging kept writes from the feed, a read index one call too old, skipping a write that the copy has passed, a new leader that claims to know all changes, and a rebuilt filter without new pages.

The tests that the authors changed were read too. None that passes became milder, beyond the two rules that changed: which read index may serve, and when a quick update reserves. Two expected failures in `StarvedNodesTest` were widened so that they still fail. No test in `CommitGuardsTest` loses a `CommitResult` any more, though kept writes still need one.

## Finds

Both are open, and are costs of [keeping a client's place](../decisions/a-client-keeps-its-place.md). That entry states the first.

| Case | Client of 0.6.0 | Build E |
|---|---|---|
| A lock holder's commit, after its connection to a cluster of one node has silently died | 4.8 and 4.8 s | 8.6 and 8.3 s |
| The first commit, if two of the three given nodes are frozen. It includes the JVM's start | 3.9, 3.2 and 3.7 s | 5.6, 5.2 and 3.3 s |

Also, `torture check` ends with a bare `NullPointerException` while a recorder is still writing. The same histories passed once they were complete.

## What could not be told apart from starved cores

- In the three `bench` runs above, hot writes waited 12 to 62 s at the median, and reads up to 9 s. Two updates gave up after 30 s behind reservations. None of these was repeated on 0.6.0.
- A lighter `crowd` was. One after the other, with a killed leader, hot writes took 67 ms at the median on build E and **13 ms on 0.6.0**. Side by side on the same cores they took 4.2 s on build F and 7.1 s on 0.6.0. So starvation alone gives waits of seconds, and these runs cannot rule out a slower hot write.
- The four failed calls under `torture` were not traced. The checker allowed them, and both runs killed all nodes at once.

## Not tried

- More than five real nodes, so neither the roster (over 12) nor the end of asking ahead (over 24).
- Enough load on a returning replica to make it copy in place of repairing, or a copy on a disk that is always behind.
- Checkpoints of 512 MiB, full caches, site nodes, Python and distant clients.
- The second site, whose code was not read. Only build F has it, and it was not upgraded to.
