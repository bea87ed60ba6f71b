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
