# Carrying the peak on six servers

**The peak of `peak-b` is still not carried.** Six servers carry 26,000 updates a second, and 33,000 in a good run. The floor carries 40,000 on a third of the CPU.
This entry has what was tried, and where the limit lies now.

## The setting

Six servers and 15 workstation machines, each a virtual machine of 8 cores, with TLS and 3,000 workstations. Their network is a tunnel that runs on the same machines. The hosts were shared: the same build
took 362, 386, 413 and 449 µs a commit at 26,000 a second within half an hour. **So single runs here show only effects of over a quarter.** Times are p50/p99 in ms.

| | carried of 40,000 | server µs a commit | update | plan's changes a second |
|---|---|---|---|---|
| the floor, two runs | all | 113, 112 | 22/91, 23/62 | 50 |
| 0.2.0 | 30,235 | 486 | seconds | 42 |

The floor itself missed the limits in both, so no run on these machines could meet them.

## The work for each commit

The profile is flat, and bound by cache misses of about 200 ns. The kernel and TLS are a third of it. Each row adds one change to the row above. It is the mean of seven or eight runs, on eight machines of 8 cores
in rotating order: `bench --workload peak-b --workstations 300 --rate 3600 --server-cores 4`.

| change | commit | server µs a commit | kept |
|---|---|---|---|
| none | | 533 | |
| Small messages go straight to the socket, past Netty's queue of buffers | `c695a6e` | 476 | yes |
| The probes of a read set, and the inserts of a batch, overlap their misses | `6be6833` | 515 | yes |
| A gateway allocates less, and checks a commit again after staging | `2de8c7e` | 528 | yes |
| A commit is acknowledged from the feed, with no result message | `a5591c2` | 516 | **no** |
| A codec is composed of unboxed method handles | `d12b8ba` | 517 | yes |
| Gateways keep an outline of the ledger, without the clients' outcomes | `23fe295` | 521 | yes |

A mean's standard error is 20 to 30, so **none of these gains is shown by itself.** The rate was too low: fixed costs are most of each figure. They were kept for what they took out of the profile.
[docs/performance.md](../../docs/performance.md) compares their sum with 0.2.0 on a quiet machine. Acknowledging from the feed changes the commit protocol for an estimated 3%, so it was taken out again.

## The backlog

| change, each on top of the last | commit | 26,000 or 30,000 offered | 40,000 offered |
|---|---|---|---|
| The above, [one heat](../decisions/one-heat.md), Reno for BBR, and threads that spread sooner | `082b16d` | | 32,065, plan 51 |
| An update that its own client's commit dooms loses before it is sent | `fb11b09` | 30,000: 109/3,621 | 33,430, plan 48 |
| A client runs at least four updates at once, and not one | `5a2010f` | 30,000: 52/428 | 29,094, plan 38 |
| Other nodes' messages are read on a thread of their own | `2013df2` | 30,000: 55/326 | 28,344, plan 34 |
| An update reserves after two losses on one object, and not any two | `9c63726` | 30,000: 242/2,540. Then 26,000: 26/127, and 33,000: 48/377 | 30,981, then 35,526 |
| Workstations are referred to every replica, and the leader keeps its share | | 30,000: 436/20,972 | 31,222 |
| The leader sends its writers away again, and BBR is back | `3b01f5a` | 26,000: 35/369 | 29,503 |
| Reno between nodes only, and at least two updates at once | | 26,000: 50/397 and 43/260 | 28,220 and 29,467 |

What these runs showed:

- **A workstation's updates doomed one another,** and its limiter then ran them one at a time. One that waited 50 ms for the plan held up all the rest, which was the 3.6 s at 30,000.
  With four at once that went, but a backlog was dearer: 1.8 attempts an update instead of 1.4. Two is the compromise, and was not shown to beat either.
- **Two losses are mostly bad luck.** A fifth of first attempts lose, on a different object each time. Reserving those objects prevented nothing, and took 30% of the leader's thread in a backlog.
- **Reading its sockets was a fifth of the leader's thread.** Moving that away left the thread as full, since the freed time went to those reservations.
- **Referrals went to the replicas that had answered first,** so one node took 29% of the commits and its twin 19%.
- **BBR against Reno** is one pair of runs: 35/369 against 26/127 at 26,000, and a backlog against 48/377 at 33,000. Reno waits 200 ms when a burst's last packet is lost, which showed as stalls of single links.
- **Loading and logins convicted nodes,** and their workstations then sat on the wrong servers. Since a burst of a node's own traffic excuses it for 3 s (`7778a94`), none of the five runs whose logs were read had a conviction.
  In two of them the leader still changed during the loading, and we did not find why. A link that is full below 100 MB a second still convicts its node.

## Where the limit is

At about 35,000 packets and 95 MB a second on a server, the tunnel's threads take 65 to 85% of a core each, and a round trip between nodes grows from 5 to 16 to 20 ms. An update takes three of those.
Its chance of losing grows by about a quarter of a percent with each millisecond, so a quarter of what is staged then loses, and the retries keep the network full. The state sustains itself:
40,000 decisions a second yield 30,000 commits.

Admission does not end it. It sees the lag of threads and not of the network, and it costs a refresh for each update, which adds half as many requests again.

A last run, of `a0bb6fe` with [differences](../decisions/differences.md), was in a backlog from 26,000 on, and carried 27,652 of 40,000. The floor was not carried just before it, so it says nothing of that build. It should be repeated.

## `peak-a`, and the collector

All of 40,000 were carried. Each Keelson row is slots of 15 s in one run.

| | server µs a transaction | read | update | plan | a node's pauses |
|---|---|---|---|---|---|
| 0.2.0, on other hosts, whose floor took 86 µs and read in 15/52 | 179 | 16/99 | 31/166 | 49/140 | |
| the floor | 88 | 8.4/30 | 19/48 | 15/41 | |
| `a81922c` | 161, 158, 160 | 13/47, 15/47, 15/50 | 24/88, 27/97, 31/107 | 38/100, 42/100, 55/117 | 24 to 50, every 3.5 s |
| with generational Shenandoah | 206, 188 | 13/65, 14/92 | 25/100, 25/130 | 52/167, 57/180 | p99 0.8 to 2.6 |

Shenandoah shortened the tail at the nodes, where a read index's p99 went from 25 to 19, but not at the workstations. It touched all of its heap, the loading took 60 s instead of 39, and the leader changed twice during that. G1 stays.

## Not tried

- Admission that paces a client's starts, with no extra request, by the rise in round trips. On noisy hosts it must tell its own queues from the neighbours'.
- Placement that spreads the leader's writers over five nodes. With two groups of three, the leader's two partners take them all.
- A leader that holds no replica, which is a fifth of its thread. Gateways that send to other nodes themselves.
- Two-way links between nodes, so that acknowledgements ride on data.
- Sharing bytes between the history and the store. A commit still writes about 28 KB.
