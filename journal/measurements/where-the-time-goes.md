# Where the time goes

**The questions.** At 3,000 workstations and 40,000 transactions a second, how far is the main job from the limit of its hardware, and where does the rest go?
Is the build after 0.6.0 [really worse](the-speed-changes-on-separate-servers.md) on separate servers, and are the leader's moves the cause?
One machine of 32 cores [offers a fifth of that load](where-the-round-trips-go.md). The smallest cluster that offers all of it is six servers and twenty machines for the workstations, each of 8 cores.

**The answers.** The time goes to the servers' network, which charges for each message, and to waiting for CPU that the hosts took. With capacity to spare, the new build is [better than 0.6.0, and its moves help](#against-060-at-the-same-time). With `drift` at the limit of six servers, [it is no better, and ships more bytes](#after-the-speed-changes).
[Later runs](the-release-on-separate-machines.md), on quieter hosts and with more machines for the workstations, found the release's medians shorter there too.

## The limit

The machines are virtual, with AMD EPYC cores. A node's network is a tunnel with one thread, on the node's own cores. An idle bare round trip takes 2 ms.
A server in C, which only answers requests of 64 bytes in closed loops, carried this much on each of six machines:

| answer | 100 B | 2 KB | 10 KB | 30 KB | 60 KB |
|---|---|---|---|---|---|
| Answers a second | 41,000 | 41,000 | 29,000 | 17,000 | 10,000 |
| MB a second | 4 | 82 | 290 | 510 | 600 |

So **an exchange costs 23 µs of that thread, and a KB 1.25 µs.** One request costs as much as 18 KB. "Full at 300 MB a second", which earlier entries say, holds only for answers of 10 KB.

| the least for one transaction | `drift` | `peak-a` | `peak-b` |
|---|---|---|---|
| Requests: one to end it, and one for each wait for data | 1.7 | 1.03 | 1.14 |
| KB: those needed by workstations, and writes to two replicas | 14 | 1.4 | 8 |
| So µs of a tunnel, and the share of six at 40,000 a second | 57, 38% | 25, 17% | 36, 24% |
| A median read: two idle round trips, its misses and its body, in ms | 6 | 4.4 | |
| A median update: three round trips, two fsyncs, misses and body | 10 | 8.4 | 8.7 |

The floor (`keelson bench floor`) sends only the protocol's messages. It ran on the same machines, minutes later, so its times show what the hosts did to any program.

## Six servers, 19 million objects

`27213603` with TLS and default settings. Each column is one slot of 20 s at 40,000 offered, and all checks passed. Times are p50/p99 in ms.
**The hosts were starved.** These were the quietest 26 of 41 machines, and three of the servers still lost 2 to 4 cores minutes later. The counts are sound, but the times cannot be compared with another run's.

    ./keelson bench join $cluster --name first --slice $I/20 --workstations 3000 --workload drift --rates 40000,40000,40000 --json --worker-jvm-arg=-XX:+AlwaysPreTouch

| | `drift` | `peak-a` | `peak-b` |
|---|---|---|---|
| Carried a second | 38,595 | 39,846 | 29,238, and 9,800 refused |
| Read | 49/15,204 | 29/414 | |
| Update | 96/14,877 | 62/492 | 561/5,341 |
| The plan, and changes a second | 12,124/19,792, 22 | 4,456/9,634, 34 | 9,830/16,646, 22 |
| The floor's read and update | | 14/99, 27/136 | 52/532, and its plan starved too |
| Median against the limit, and against the floor | 8 times | 6.6 and 2.1 times | 64 and 11 times |
| Bare round trip from a workstation | 8.6/51 | 5.3/50 | 5.4/28 |
| Its median between servers | 10 to 25 | 7.5 to 17 | 10 to 12 |
| Requests, and KB that nodes send, a transaction | 2.47, 32 | 1.24, 3.8 | 2.01, 12.7 |
| µs of a tunnel a transaction, against the least | 98, 1.7 times | 69, 2.8 times | 115, 3.2 times |
| µs of the nodes' CPU a transaction, and the floor's | 255 | 150, 69 | 411, 107 |
| **The 20 workstation machines:** the median one, 90%, the last | | | |
| Their median read, or update in `peak-b` | 43, 70, 2,572 | 27, 39, 119 | 522, 713, 954 |
| Their p99 | 1,188, 2,294, 21,103 | 326, 383, 758 | 4,817, 6,095, 7,537 |
| **Servers' cores, in %:** computing, sending, disk, stolen, idle | 16, 21, 1, 16, 46 | 9, 20, 1, 28, 42 | 18, 23, 1, 19, 39 |
| The busiest tunnel thread, in % | 82 | 63 | 76 |
| **Workstations' cores,** the same | 42, 14, 0, 10, 35 | 20, 10, 0, 13, 57 | 24, 11, 0, 11, 54 |
| **A median read waits for** | read index 32, misses 9.5, refresh 4.3, its own CPU 2.5 | read index 26, refresh 1.3, CPU 1.1 | |
| **A median update** | commit 66, misses 13, reservation 4, new pages 4, lost commits 3 | commit 57, reservation 2.4 | a lane 258, admission 185, commit 89, reservation 70, lost commits 27 |
| **A change of the plan,** once it has a lane | reservation 1,352, commit 168 | 1,800, 90 | 1,686, 63 |

Shares are from `/proc/stat`: computing is user time, and sending is the kernel's, which is nearly all sockets and the tunnel. A tunnel that is not full spends more on each packet, since it sleeps between them.

**Why the last were last.**

- In `drift` two machines fell 20 s behind. The host took 3.7 cores from one. The other had slower cores, and used 5.7 where most used 3. Without them the p99 would be 1 to 2 s, from the busiest workstations' lanes.
- In `peak-a` and `peak-b` the last two machines lost 4 to 5.4 cores to their hosts.
- The plan waited for others. 17 to 25% of all reservations expired, and each of those holds up every writer.
- The slowest gateways had more work. The leader had emptied two robbed servers, to 40 and 150 sessions, and three others had 760 each. One of the two had recovered, and was the quickest of all, but stayed closed.

`drift`'s next two slots carried 34,070 and 27,434. Fetch waits rose from 0.7 to 1.5 and bytes from 27 to 48 KB, partly since the caches overflow after 40 s. Two gateways then had 950 sessions, and tunnels that were 92% busy.

## Against 0.6.0, at the same time

Alternate runs cannot be compared on such hosts. So three clusters ran **at once on the same machines,** each with 500 workstations and `drift` at 6,000 a second. All three then meet the same theft in the same second.
There were six servers and ten machines for the workstations, with a bare round trip of 4.1 to 4.6 ms. Hosts took up to 3.4 cores from the leader, and 3 from another server. Each cell has four slots of 25 s.

| | 0.6.0 | `27213603` without moves | `27213603` |
|---|---|---|---|
| Read, p50 | 21.0, 28.4, 24.2, 22.0 | 19.5, 25.9, 20.7, 19.7 | 17.5, 23.2, 19.2, 18.7 |
| Read, p99 | 111, 130, 518, 173 | 117, 110, 303, 141 | 87, 95, 90, 127 |
| Update, p50 | 35, 55, 41, 36 | 36, 56, 38, 35 | 33, 51, 36, 34 |
| Update, p99 | 193, 276, 606, 225 | 195, 243, 365, 212 | 163, 216, 164, 177 |
| The plan, p50 | 51, 1,892, 49, 47 | 54, 1,982, 46, 41 | 42, 2,015, 38, 39 |
| Server cores | 4.09, 3.35, 3.50, 3.62 | 4.19, 3.45, 3.64, 3.65 | 4.01, 3.31, 3.40, 3.48 |
| KB received a transaction | 26, 34, 37, 39 | 26, 36, 38, 41 | 27, 35, 37, 40 |

- **The loss does not exist at this load.** The new build's median read is 15 to 21% shorter than 0.6.0's in every slot, for the same CPU and bytes. Moves give about half of that, and most of the shorter tail.
- **The method has a blind spot.** The three share each tunnel, so a crowded gateway of one cluster slows all. That moves crowd gateways shows only in the first table.
- **A robbed leader starves the plan in all three,** in the second slot. It stayed the leader.
- Three small clusters use the tunnels as much as one of twice their load: 60 to 70% at 18,000 a second in all.

## After the speed changes

**The question.** What do the changes since `27213603` do to that table, and how does the result compare with 0.6.0? That needs two clusters like the first, one for `drift` and one for the peaks, and their servers together for twelve.

**The answer.** `peak-a` and `peak-b` have shorter medians than with 0.6.0. **`drift` is no better, and was worse in both pairs:** six servers' networks are still full, and it ships more bytes.
The build is `f4716694`. It has the [priced guesses](../decisions/the-price-of-a-guess.md), and **no build without them ran beside it.** Twelve servers were not run, since the time went to `drift`.

### Alternately with 0.6.0

Each cell has a run's two slots of 20 s, at 40,000 offered, and the first is on cold workstations. Rows are in the order in which they ran, and all checks passed. `drift` had 18 machines for the workstations, and the peaks 16.
The bare round trip was 2.7 to 3.4 ms in `peak-a`. In `peak-b` and `drift` the load itself raised it to 6 to 10, so **those times show little.** There are fewer than three pairs of each.

| workload | build | carried | read | update | the plan | server cores |
|---|---|---|---|---|---|---|
| `peak-a` | new | all | 15.9/151, 12.1/40 | 28/210, 20/69 | 60/1,425, 32/79 | 6.6, 5.2 |
| | 0.6.0 | all | 17.1/45, 13.6/42 | 27/110, 21/71 | 44/991, 36/93 | 6.5, 5.8 |
| | new | all | 14.4/51, 14.7/56 | 25/92, 28/114 | 41/138, 50/274 | 5.9, 5.3 |
| | 0.6.0 | all | 20.5/98, 15.6/79 | 35/193, 27/129 | 169/2,867, 54/234 | 6.3, 5.8 |
| `peak-b` | new | 36,700, 35,232 | | 175/5,046, 161/3,244 | 10,486/18,088, 234/2,605 | 14.1, 15.7 |
| | 0.6.0 | 36,031, 35,870 | | 412/5,341, 272/3,015 | 3,965/9,175, 1,155/4,850 | 15.7, 15.1 |

| `drift` | earlier runs on its ship | carried | read, p50 | its p99, in s | requests | fetch waits | KB received | moves a second |
|---|---|---|---|---|---|---|---|---|
| New | 0 | 37,516, 36,942 | 57, 60 | 20, 19 | 2.54, 2.95 | 0.64, 0.87 | 27, 37 | 138, 152 |
| 0.6.0 | 0 | 38,985, 39,547 | 35, 45 | 18, 5.7 | 2.40, 2.75 | 0.85, 1.08 | 23, 29 | 99, 5 |
| New, without moves off slow gateways | 2 | 39,405, 35,285 | 57, 64 | 4.5, 17 | 2.82, 3.28 | 0.90, 1.14 | 26, 39 | 102, 5 |
| Those servers, with clients of 0.6.0 | 3 | 37,560, 35,413 | 80, 86 | 13, 23 | 3.32, 3.64 | 1.68, 1.82 | 26, 35 | 100, 5 |
| Those, with new clients that stop guessing sooner | 4 | 36,113, 34,075 | 150, 72 | 21, 26 | 3.16, 3.51 | 1.30, 1.46 | 25, 36 | 101, 7 |
| 0.6.0 | 1 | 39,804, 34,636 | 44, 60 | 7.3, 27 | 2.69, 3.18 | 1.09, 1.36 | 23, 32 | 104, 5 |

A second run of the new build was stopped before it reported, to make time for the switches. In the first pair the hosts took 6 to 9% of the servers' CPU from the new build, and 1 to 2% from 0.6.0.

- **We guessed wrong twice.** We blamed the moves, and then the guesses, but neither switch restored the first figures of 0.6.0. Then 0.6.0 did not either. A ship seems to age with each run of `drift`, whose added parts lie on other pages. **Compare only on freshly loaded ships.**
- **The new build ships 12 to 27% more bytes in both pairs,** for 16 to 25% fewer waits. `27213603` shipped as many on other machines, so the cause may be older than the priced guesses. It is not found.
- **Near the limit the leader moves workstations back and forth.** Gateways swung between 87 and 806 sessions, and pages served from memory rose sixfold, as caches were checked. No gain or loss from that could be shown.

### The table again

The new build's first slot of `drift`, as above, and the second slots of its first `peak-a` and `peak-b`.

| | `drift` | `peak-a` | `peak-b` |
|---|---|---|---|
| Carried a second | 37,516 | 40,050 | 35,232, and 3,800 refused |
| The plan's changes a second | 24 | 51 | 42 |
| Median read and update, against the limit | 9.5 and 10 times | 2.8 and 2.4 times | 18 times |
| Bare round trip from a workstation | 7.4/35 | 2.7/8 | 6.3/27 |
| Requests, and KB that nodes send, a transaction | 2.54, 32 | 1.26, 3.3 | 1.96, 11.9 |
| µs of a tunnel a transaction, against the least | 115, 2.0 times | 88, 3.5 times | 115, 3.2 times |
| µs of the nodes' CPU a transaction | 307 | 129 | 445 |
| **The workstation machines:** the median one, 90%, the last | | | |
| Their median read, or update in `peak-b` | 45, 602, 7,700 | 11, 14, 18 | 159, 178, 190 |
| Their p99 | 257, 12,648, 25,297 | 30, 52, 72 | 3,129, 3,523, 3,768 |
| **Servers' cores, in %:** computing, sending, disk, stolen, idle | 20, 24, 1, 9, 46 | 9, 23, 1, 2, 65 | 22, 31, 3, 4, 39 |
| The busiest tunnel thread, in % | 85 | 65 | 76 |
| **Workstations' cores,** the same | 59, 17, 0, 8, 15 | 20, 13, 0, 10, 56 | 33, 16, 0, 7, 44 |
| **A median read waits for** | read index 35, misses 9, refresh 4.4, CPU 6.7 | read index 10.6, refresh 0.6, CPU 0.9 | |
| **A median update** | commit 60, misses 12, reservation 5, new pages 5 | commit 19 | commit 62, admission 53, reservation 19, lost commits 14 |
| **A change of the plan,** once it has a lane | reservation 1,044, commit 375 | 8, 23 | 95, 133 |

In `drift` the last four machines were short of CPU: three lost 1.5 to 3 cores to their hosts, and one used 7.4 of its 8. In `peak-a` the last three lost 1.4 to 3.2. In `peak-b` all waited alike, for the servers.

## What stands in the way

- **`drift` needs 72% of six tunnels, and its busiest is at 85%.** Every hop then takes 11 to 20 ms, where an idle one takes 2. Its 2.5 requests and 32 KB must come down toward 1.7 and 14. [With 14 gateways](the-full-size-again.md) it has a median of 20 ms, and nobody falls behind.
- **`peak-a` is within three times the limit.** What remains is two round trips that the load stretches from 2 ms to about 3, and the waits for rounds and threads between them.
- **`peak-b` sends 1.4 commits and 0.3 reservations for each transaction.** Lost attempts and the plan fill the network that they wait for.
- **The load generator needs more machines.** At 2.2 to 2.6 ms of CPU a transaction, 18 are too few for `drift`, and their backlogs set its p99.
