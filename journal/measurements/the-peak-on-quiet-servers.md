# The peak on quiet servers

**The questions.** Every earlier trial had overloaded machines for the workstations, or servers whose hosts took a third of their CPU. Without either, what do six and twelve servers carry, and within which waits?
What happens at twice their capacity, and when the leader dies? One machine cannot offer these loads. The twelve servers of [the sites' trial](sites-on-separate-machines.md) lost no CPU to their hosts, so we kept them.
They did not stay quiet: under `peak-b` their hosts took up to a third of their CPU, in bursts.

All runs had TLS, default settings and right answers, with the workstations on 32 machines. Rows are slots of 15 s unless they say otherwise, in the order in which they ran. Times are p50/p99 in ms.

## Following the bottleneck of `peak-b` on twelve servers

6,000 workstations. The floor's updates took 29/138 at 40,000 a second, and its plan 63/479, at 139 µs of CPU each.

| build | offered | carried | refused | update | plan, and changes a second | a decision | server cores | bare round trip |
|---|---|---|---|---|---|---|---|---|
| `2c2bc8ee` | 40,000 | all | 0 | 23/104 | 39/121, 51 | 8/32 | 16.7 | 1.9/9 |
| | 40,000 | 32,747 | 54,106 | 1,884/7,012 | 10,748/17,170, 12 | 110/250 | 13.0 | 1.7/15 |
| | 60,000 | 40,740 | 59,090 | 3,817/10,682 | 12,780/19,661, 15 | 87/246 | 17.0 | 1.9/21 |
| | 80,000 | 39,824 | 218,903 | 6,947/15,860 | 15,729/23,986, 13 | 94/247 | 16.9 | 2.6/21 |
| for 35 s | 55,000 | 45,136 | 282,788 | 643/7,340 | 16,908/27,656, 18 | 74/246 | 18.8 | 1.9/22 |
| readers that do not look at one another | 40,000 | all | 0 | 31/487 | 89/422, 52 | 10/49 | 17.7 | 3.6/30 |
| | 40,000 | all | 0 | 25/119 | 48/133, 48 | 8/37 | 15.3 | 2.4/12 |
| | 55,000 | 39,097 | 26,460 | 5,669/12,255 | 14,090/20,447, 14 | 88/246 | 15.5 | 2.0/18 |
| | 80,000 | 40,643 | 169,660 | 7,209/16,646 | 14,680/20,972, 15 | 84/246 | 16.5 | 1.9/18 |
| for 25 s | 60,000 | 40,118 | 289,936 | 934/10,945 | 15,663/23,331, 12 | 86/246 | 17.2 | 2.2/21 |
| and threads that spread although CPU is stolen | 40,000 | all | 0 | 55/762 | 524/2,998, 43 | 21/78 | 19.1 | 3.9/26 |
| | 55,000 | 54,177 | 811 | 92/971 | 1,524/3,342, 39 | 24/90 | 22.6 | 3.4/25 |
| | 80,000 | 42,273 | 517,970 | 3,949/11,665 | 9,765/15,335, 18 | 76/248 | 21.1 | 3.7/36 |
| | 40,000 | all | 0 | 38/303 | 98/256, 47 | 13/48 | 17.3 | 2.6/24 |

A profiler ran on the leader and one follower during the later slots. The last build also has [the changes for ordinary load](peak-goals.md).

1. **The plan's readers cost by the square of their number.** Each arriving reader searched all holders for a long one, and did so again for every deferred commit. In a backlog, reservations took 43% of the sequencer's thread.
   Each page now remembers its longest reader, and a reader skips the writers' queue where no other reader can clash with it. Reservations' steps fell to 16%, and a decision from 18 µs to 11 or 12.
2. **That alone gained nothing,** since the cheaper sequencer no longer got a thread of its own. We then suspected TCP, but its windows were open. The leader sent only 100 to 200 packets a second to each node, so its turns took 10 ms or more.
   Its thread was full at 60 to 70% of a core, because the host took the rest, and the scheduler left such a thread alone as starved. It now goes by elapsed time wherever cores are idle.
3. **The sequencer is still the limit,** at about 55,000 commits a second here. Its profile is flat: a sixth probes the recent changes, and most of the rest is the first touch of requests that another core decoded, and of its own tables.
   Beyond that limit a quarter of its decisions lose, so the cluster serves 78% of its capacity, and the plan a third of its rate. 80,000 need a sequencer that takes packed batches, or several of them.

## Other workloads on twelve servers

The last build above. `swarm` had 3,000 workstations, and the others 6,000. Nothing was refused.

| workload | offered | carried | read | update | plan, and changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|---|
| the floor's `peak-a` | 120,000 | all | 14/44 | 31/74 | 57/1,012 | 5.8 | |
| `drift` | 40,000 | all | 18/94 | 32/182 | 69/324, 44 | 16.6 | 2.8/19 |
| | 80,000 | all | 26/129 | 43/252 | 74/243, 51 | 18.5 | 3.6/21 |
| | 80,000 | all | 31/442 | 52/643 | 110/416, 46 | 18.2 | 3.6/31 |
| `peak-a` | 80,000 | 79,638 | 14/510 | 26/373 | 73/224, 48 | 11.1 | 2.2/32 |
| | 120,000 | all | 15/59 | 24/123 | 44/204, 44 | 12.1 | 2.2/12 |
| | 120,000 | all | 13/116 | 22/199 | 63/420, 48 | 12.6 | 2.1/9 |
| `swarm` | 20,000 | all | 17/160 | 33/299 | 52/163, 47 | 13.2 | 2.0/11 |
| | 40,000 | 38,971 | 37/4,981 | 79/10,682 | 119/897, 46 | 21.3 | 2.8/13 |
| | 40,000 | 39,750 | 30/3,490 | 64/8,520 | 86/315, 49 | 21.3 | 2.5/12 |

`swarm` no longer fills the network, and is sent 1.1 to 1.2 times the needed bytes. Its tail is the busy area's reservations, whose p99 was 9.8 s while no other wait at a node passed 360 ms.
So [reserving later](../decisions/busy-pages.md#what-fills-in-swarm) is the next thing to try.

## Six servers

`5753b660` on the six quietest of those, with 3,000 workstations on 24 machines.

| workload | offered | carried | read | update | plan, and changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|---|
| the floor's `peak-a` | 40,000 | all | 8/31 | 17/45 | 10/41 | 2.4 | |
| the floor's `peak-b` | 40,000 | all | | 14/33 | 9/30 | 3.4 | |
| `drift` | 40,000 | all | 20/92 | 35/207 | 70/199, 51 | 8.8 | 2.8/14 |
| | 40,000 | 39,581 | 20/2,834 | 35/2,900 | 86/233, 50 | 7.7 | 2.9/41 |
| | 40,000 | 37,849 | 20/16,253 | 37/16,318 | 101/481, 49 | 8.5 | 3.3/46 |
| `peak-a` | 40,000 | all | 10/35 | 16/57 | 25/65, 47 | 5.5 | 1.6/7 |
| | 40,000 | all | 9/34 | 15/56 | 23/61, 50 | 4.9 | 1.9/9 |
| | 40,000 | all | 9/28 | 15/51 | 22/48, 50 | 4.9 | 1.6/7 |
| `peak-b` for five minutes | 40,000 | 38,973, and 2.6% refused | | 97/7,864 | 1,425/18,874, 50 | 13.5 | 3.5/22 |
| `crowd` | 40,000 | all | 12/46 | 24/103 | 52/143, 49 | 6.3 | 2.5/12 |
| | 40,000 | all | 9/47 | 18/94 | 33/90, 51 | 5.7 | 1.7/10 |
| | 40,000 | all | 11/60 | 22/109 | 38/104, 45 | 6.1 | 2.8/15 |

- **`peak-a` is within the limits that follow the floor,** which are 1.5 times its p99 and twice for the plan. It misses the fixed ones of 25 and 50 ms. The floor ran five minutes earlier.
- In `peak-b` the p99 of single seconds ran from 0.17 to 14 s, while the hosts took up to 30% of now this server and now that. A commit took 347 µs of CPU, or four times the floor's, and 1.5 attempts. It wrote 27 KB to the disks.
- In `drift` one server's host took 20 to 47% of its CPU, and its gateways' threads were full. It never called itself slow, since a node that is busy or moves over 100 MB a second is excused. Workstations are spread by their writes, and not by a gateway's lag.

### Faults in `peak-a`

One run of 90 s at 40,000. All was carried, and nothing was refused or in doubt.

| event | result |
|---|---|
| The leader is killed | The worst wait was 0.36 s, and waits were usual from the next second |
| It starts again 20 s later | It counted 13 s after its start. As its workstations returned, the p99 was 0.1 to 0.5 s for 8 s, and the worst wait 1.5 s |
| The next leader freezes for 10 s | The worst wait was 0.9 s, and reads were usual after 2 s. Five seconds later waits rose to 1.7 s for 4 s, for no known cause |

### Faults and overload in `peak-b`

| event | result |
|---|---|
| At 40,000, the leader is killed | Replaced in 0.2 s. The p99 rose from 0.3 to 0.8 s to 2.5 s, and was back after 7 s |
| It starts again 20 s later | The p99 rose to 2 to 3 s. **It did not count until the load had ended,** 103 s after its start |
| The next leader freezes for 10 s meanwhile | Replaced in 0.4 s. The p99 stayed at 5 to 8 s until the end. Of those 120 s, 94% was carried and 5% refused. No commit was in doubt |
| At 30,000, 85,000 are offered for 10 s | 42,754 a second were served, and the plan got 48. The p99 reached 3 s, and was under 0.7 s after 7 s and usual after 13 |

Six such servers have no slack for `peak-b`: their capacity is about 43,000, and a restarted node has no room to catch up in.

- **The first run of five minutes was lost.** One workstation's JVM crashed in the marking of generational Shenandoah (Temurin 25.0.3), which the benchmark chooses. The others waited for it until they were stopped, and sat idle beside the faults' run.
- Minutes into `peak-b` on these disks of 24 GB, each node said for a quarter of a second that it was fetching history. After the faults, nodes that had had none said so for up to 100 s. That was not traced.
