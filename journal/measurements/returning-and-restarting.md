# A returning node, and a restart of all, on six servers

**The questions.** Both were [slow in 0.7.0](the-release-at-its-limits.md) with 3,000 workstations, and one machine of 32 cores cannot offer that load.

1. Why does a follower that was away for 20 s at three quarters of the peak need 88 s to count again?
2. After all nodes restart, does any have twice its share of the workstations 5 s after there is a leader, and does any call fail?

The smallest cluster that offers the load is six servers and 18 machines for the workstations, each of 8 cores.

**The answers.**

1. It counts after about 30 s. The rest is its history: the log's "counts in every group", and the gauge `ready`, wait for that too.
2. No node had twice its share, and no call was unavailable or in doubt. But the load that arrived during the outage was refused as overload.

## Method

The build is `2f963945`, with TLS and default settings, on virtual machines. These are single runs, which took 50 core-hours. Each passed its checks and its audit.

    keelson bench join $cluster --name N --slice $I/18 --workstations 3000 --workload peak-b --rates 30000,30000 --seconds 110 --warm-up-seconds 15 --hops --json

The bare round trip, from the first workstation machine, had medians of 2.6 to 3.4 ms. Hosts took about a core from two of the servers throughout, and up to 3.7 at times. Times are p50/p99 in ms.

## A follower is away for 20 s

| from its start | first run | second run |
|---|---|---|
| It listens | 5 s | 6 s |
| Its copies of six shards end | 34 s, by its counters | |
| `status` says that it waits only for history | not sampled | by 24 s |
| It has the history | not in 107 s | 86 s |
| Updates | 55/786 | 47/655 |
| Refused as overload | 25,484 of 3.3 million | 7,688 of 5.1 million |

**Wrong guess.** We had read the 88 s of 0.7.0 as the time without its vote, and two [throttles](../bugs/a-restarted-node-never-caught-up.md) were built for a node that never counts. That case exists, on links slower than the load, and is not this one.

The history comes at about 250,000 versions a second, after the objects. The node takes no workstations until then, so the others carry up to a third more. In the first run it was still fetching, with pauses, when all nodes were killed. We did not trace those pauses.

## All nodes are killed, and started a second later

| from the kill | 0.7.0 | now |
|---|---|---|
| A leader | 9 s | 10 s |
| Most workstations on one node, 5 s later | 2,550 | 913, where a share is 500 |
| The offered 30,000 a second are carried again | about 48 s | 20 s |
| The longest wait | 48 s | 23 s |
| `Unavailable`, `Conflict` or in doubt | some | none among the examples, and none in doubt |
| Refused as overload | not noted | 395,672, or 13 s of the load |

All 3,000 had queued at the node that listened first, and it sent them on within 2 s of the election. The refusals are the clients' own: arrivals never wait for the store, so each had more updates waiting than it allows.
"No call should fail" is therefore not met under an open load.
