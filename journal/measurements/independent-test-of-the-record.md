# The record of 0.7.0 under faults

A model tester that wrote none of the code recorded what clients sent and got while nodes failed, and held the records against [the promises](promises-of-0.7.0.md).
Everything ran as real processes on four cores of a busy machine. The cores were full in most runs, and the tester's own builds sometimes ran beside them. No failed run was repeated to make it pass.

**No record shows a stale or mixed read, or a lost commit outside a take-over.** Two take-overs lost more than was promised. No audit passed as a whole, since calls with timeouts of 3 s failed in each.

## The audit

The scenes `upgrade` and `mirrors` are [new](../../rigs/audit/README.md). Each run made 0.9 to 1.8 million checks. None broke a rule of durability, serializability, aborts, leases, history, watches, tables, sessions or releases.

| scene | product of | what failed |
|---|---|---|
| `upgrade`, from the real 0.6.0 | 27213603 | One update with a timeout of 3 s gave up in a hot object's queue |
| `upgrade` | 52c356ce | Six did, all within 20 s of the first fault, on cold JVMs. The run reached no pull of a busy page |
| `mirrors` | 27213603 | Two did. The run did not end, since the scene had given a desk only the first site's addresses. That was mended |
| `mirrors` | ce015b22 | Twelve calls with that timeout failed, eleven of them in switch-overs, which may hold commits for 4 s. The run tried no copy of a saved session |
| `six` | 59a60a72 | 1,310 calls of the flood returned late, which is a known issue on four cores |

No `read` or `update` with the default timeout failed beside a single fault. The product changed once more after ccc084c4, in how clients read ahead, and only seed 88009 ran on that. The scenes `three`, `site`, `history` and `releases`, and the power cuts, were not run.

## Take-overs

The audit cannot follow a take-over, so a program of its own did. Three clients wrote, read, read offline and in the past, awaited the second site, named baselines, and saved sessions from files and an alternative.
Each value was checked against the history of its era, and each save against the value that it rested on. The sites were 60 to 240 ms apart. After each take-over the old site was wiped, and became the mirror.

Some twenty take-overs followed an upgrade from 0.6.0, cut links, wiped and lagging mirrors, full disks at either site, an old site that stayed alive, and outages that outlasted the leader's log. No read or save was found wrong. Four runs ended before their final check, and that of the first find below printed only 40 of its 88 complaints.

| find | kind | state |
|---|---|---|
| One mirror was down, one lagged, and the third restarted on a disk from 5 s earlier. The take-over lost at least 40 commits that `awaitSecondSite` had confirmed | lost data | It refuses now. Rerun |
| After a long outage, one mirror had copied the objects and was fetching history. The take-over left three baselines unreadable, and the history began after the outage | lost data | A known issue, and the command warns. Not rerun |
| Wiped mirrors took up to 78 s to fetch five minutes' history of a database of 1 MB | slow recovery | Open |
| After a switch-over, a new client with only the old site's addresses cannot connect, though those nodes are up | needless refusal | Open. The manual says to give both |

**A wrong guess.** Seven take-overs were meant to meet mirrors that copy, after outages of 15 s under large writes. But those writes were staged, so the log stayed small and the mirrors only replayed it. Long commit messages then filled it.

## Torture

`./keelson torture --faults all --nodes N --seed SEED`. The first three ran for 120 s. The others ran for 60 s, to fit the time, and so met few faults.

| seed | nodes | product of | faults | acknowledged | lost | violations |
|---|---|---|---|---|---|---|
| 88001 | 3 | 27213603 | 10 | 34,298 | 0 | **1** |
| 88002 | 5 | 11a8c67d | 2 | 78,731 | 0 | 0 |
| 88003 | 3 | 4812b6b7 | 11 | 52,715 | 0 | 0 |
| 88004 | 5 | 59a60a72 | 1 | 21,112 | 0 | **7** |
| 88005 | 3, without epoll | 59a60a72 | 9 | 24,478 | 0 | 0 |
| 88006 | 5 | 59a60a72 | 4 | 17,759 | 0 | 0 |
| 88007 | 3 | ccc084c4 | 1 | 17,787 | 0 | 0 |
| 88008 | 5 | ccc084c4 | 5 | 73,428 | 0 | **1** |
| 88009 | 3 | 53f9e848 | 2 | 61,587 | 0 | 0 |

A tenth seed was stopped for lack of time, and has no result.

Each violation is an error at the desk whose calls give up after 4 s, while the cores had under 3% to spare. The clients' records show what they waited for:

- **88001.** A hot object's queue was about a second long. The leader was cut off, and the call's first run ended 1.5 s later. It then queued behind calls that began up to 2.3 s after it. It left the queue after 3 s, to keep time for a commit, and its message said 4 s.
- **88004.** In the run's first seconds, updates took up to 3.5 s even before the fault. The seven never began: they waited for a place at their own client, and newer calls passed them, as they do after half a timeout. The records do not show what had narrowed that limit.
- **88008.** As in 88001, a hot object's queue was one to two seconds long, and the leader was stopped as the call's second run began. It left the queue after 2.9 s.

## The peak while the leader is killed

`./keelson bench --workload peak-a --nodes 5 --tls --kill-node=leader --seconds 45 --warm-up-seconds 25 --server-cores 0 --server-heap-mb 1000`, once each. Every check of the answers passed, and the limits held in none.

| product of | workstations | worst wait | p99 of reads, before and from 5 s after | the same for the deck plan |
|---|---|---|---|---|
| 27213603 | 50 | 1.5 s | 29 and 45 ms | 47 and 557 ms |
| c843c83c | 50 | 1.0 s | 32 and 47 ms | 61 and 623 ms |
| c843c83c | 100 | 10.6 s | 49 and 139 ms | 111 and 8,389 ms |

At 100 the restarting node shared four nearly full cores, and three changes of the plan starved.

## Speed changes

- **Reading sockets directly.** A proxy split, gathered, damaged and cut TLS records on all links, under values of up to 6 MB. No value was wrong, and no call failed.
- **TLS key updates.** With a client that changes its keys every 64 kB, connections drop and large commits fail, before that change too. By default that happens once in 137 GB. It is open.
- **Eviction.** By reading, pages that are evicted out of turn seemed to keep their bytes while they stay queued. That was wrong: up to 207 were queued in a cache of 40 MB, and held under 1 MiB.
