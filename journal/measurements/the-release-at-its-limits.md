# 0.7.0 at its limits

**The questions.** Where does the time go in the released 0.7.0 (`d3f2e2e2`) at full size, and what breaks first when it is pushed further? [Later runs](the-peak-for-minutes.md) traced the causes, and corrected some guesses on this page.

Every answer that these runs checked was right. Times are in ms, as median/p99.

## Separate machines

Six virtual servers and 20 workstation machines of 8 cores, with TLS, default settings, 3,000 workstations and 19 million objects. These are single runs, and hosts took CPU throughout.

    ./keelson bench join $cluster --slice $I/20 --workstations 3000 --workload peak-a --rates 40000,40000 --seconds 40 --warm-up-seconds 25 --hops
    ./keelson bench join $cluster --slice $I/20 --workstations 3000 --workload peak-b --rates 40000,40000,40000,80000,40000,30000,30000,30000 --seconds 50 --hops

The limit is [the one counted earlier](where-the-time-goes.md#the-limit): two idle round trips and the body for a read, and three with two fsyncs for an update.

| at 40,000 a second | `peak-a`, first slot | `peak-b`, first slot | `peak-b`, third slot |
|---|---|---|---|
| Carried | all | 39,740, and 220 refused | 32,548, and 6,300 refused |
| Read | 9.9/67 | | |
| Update | 18.9/105 | 56/705 | 881/9,437 |
| Median against the limit of 4.4 to read, and 8.4 or 8.7 to update | 2.3 and 2.3 times | 6.4 times | 100 times |
| The plan, and changes a second | 31/187, 49 | 102/1,012, 49 | 20,054/32,899, 22 |
| Bare round trip | 1.9/13 | 2.9/21 | 4.3/43 |
| Median on the middle machine, the 90% one and the last | 9, 12, 15 | 54, 67, 72 | 795, 1,171, 2,245 |
| Servers' cores in %: computing, sending, disk, stolen, idle | 8, 21, 1, 12, 58 | 18, 27, 2, 10, 43 | 16, 21, 2, 19, 43 |
| Workstations' cores, the same | 17, 10, 0, 10, 63 | 28, 12, 0, 9, 50 | 20, 11, 0, 11, 58 |
| Reservations a second, and how many expire | 473, 1.5% | 11,500, 5.5% | 11,200, 16% |
| New sessions a second, with no client coming or going | 89 | 73 | 88 |
| Why the last were last | Their hosts took over 2 cores | The same | All waited for a robbed leader |

"Sending" is the kernel's time, which is nearly all sockets and the machines' tunnel. **The machines mostly wait, so it is the coordination that must change.**

- **In `peak-a`** a median read waits 8.4 for its read index, and an update 16.8 for its commit. A change of the plan takes 38 to 46 on average, of which its decision takes 20 to 24, where others take 7. Two serial writers need under 40.
- **In `peak-b`** an update makes 0.32 lost commits and 0.30 reservations, and a reader's reservation takes 42. That is the second slot.
- **The third slot had no injected fault.** The leader's host took 4 cores, so it handed over, to a node that had been named slow a minute before and was losing 4.7. Throughput halved for 15 s. There were five hand-overs in seven minutes.
- **Workstations never settle.** On average each opens a new session every 40 s, and each move costs a check of its cache.

| pushed further, in `peak-b` | result |
|---|---|
| 80,000 offered | 46,800 carried, and the rest refused. The next slot carried 40,000 again, at 40/586 |
| A follower away for 20 s, at 30,000 | 39/416 and no error. It counted again only after 88 s |
| The leader killed meanwhile | The node that did not count yet was elected. 63/4,194, a wait of 10 s, and 20,800 refusals |
| All nodes killed, and started at once | A leader after 9 s. Then 2,550 workstations sat on one node, and 2,000 still did 15 s later. 16,000 were carried, waits reached 48 s, and calls threw `Unavailable` and `Conflict` |
| Disks down to 4 GB free | All 15 GB of history went at once, twice |

Three other workloads, whose workstations and two plan writers are serial, ran for 20 s each. Hosts took up to 3.7 cores from a server, so these show only the kind of failure. They had no final audit.

| traffic | carried | the middle machine | the plan |
|---|---|---|---|
| Views through spatial cells that edits change | all | reads 21/460 | 15 s behind |
| Trees with roll-ups and a few shared counters | 34,400 | reads 233; writers of counters wait up to 10 s | 23 s behind |
| Linked lists, all updating | 26,300 | 16 s behind | no change at all in the window |

## The stalls of `peak-b` on one machine

24 runs of `--workload peak-b --workstations 1000 --rate 14000 --server-heap-mb 8192`, each measured for 120 s. [A script](stalls.py) prints what the nodes did around the slowest second.

| on calm hosts | held the limits | updates' p99 | per core |
|---|---|---|---|
| Default | 3 of 9 | 15, 16, 17, 58, 83, 98, 102, 190, 598 | 3,600 to 4,500 |
| Files in memory | 2 of 3 | 16, 16, 43 | 4,000 to 4,900 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 2 of 3 | 18, 20, 209 | 3,800 to 4,200 |

- **A stall begins within one second.** In it 350 to 1,100 reservations expire, against about ten, and the nodes' CPU jumps. Where threads were traced, the C2 compiler took 1.7 to 3.2 cores in that second and gateways changed threads, five times of five.
- **The disk is a trigger, and not the whole cause.** In three of the four default stalls that were traced, the log's syncs filled 0.7 to 1.0 s of each second beside a merge. But one stall came with the files in memory.
- **Our guess is that a hiccup takes paths that the compiler has never seen,** so that hot code is thrown away just when it is needed. The two flags did not cure it, so it is not proven.
- In the other nine runs the host took up to three quarters of the machine. Ordinary updates still went through at about half the rate or more, while the plan's p99 was 24 to 123 s.
