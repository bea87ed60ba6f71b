# Longer batches where workstations only update

**This holds.** No format changes.

## The problem

`peak-b` does about 1.9 times Valkey's work for each server core, and the goal is 2.3. That is a sixth less CPU for a commit.
On six servers an update made 0.32 lost commits and 0.30 reservations, so the first suspect was wasted requests.

## The requests are at their floor

For each update, on three nodes:

| | 120 workstations, local, p50 of 4 ms | 1,000 workstations, with a stall | why |
|---|---|---|---|
| Commits that stand | 1 | 1 | |
| Lost commits | 0.22 | 0.25 | A neighbour changed something since the cache last heard from its gateway |
| Reservations | 0.20 | 0.25 | A fifth of the updates read the deck plan. One that then loses reserves again |
| Fetches, and their `Forget` | 0.04 | 0.04 | Visits to anywhere |
| Heartbeats | 0.02 | 0.10 | |
| Releases | 0.00 | 0.02 | |

What lies above the first column comes with latency, and goes with it. Within that column nothing can be removed for free:

| option | result |
|---|---|
| Refresh before every update | **14 µs more** in the table below. It trades a fifth of a lost commit for a whole request |
| Refresh after a long silence only | By arithmetic no gain. A lost commit costs little more than a refresh, so four in five would have to lose |
| Push the neighbours' changes | By arithmetic one more send for each commit, to save 0.22. Not built |
| No reservation for the plan | The plan has changed four times in five, so the reader needs one request anyway. Not built |

A commit that loses to its gateway's feed is neither staged nor sent to the leader. In a profile of an overloaded local cluster, giving those commits up took 0.8% of the nodes' CPU, besides their sockets and decoding.
That profile was [as flat as before](../measurements/a-servers-cpu-by-thread.md): sending 15%, polling and reading 14, the core's step 9, the gateways' calls 6 and their feed 3.
A commit allocates 58 KB, of which 29 are copies of its 2.6 KB of values. Sharing those would take slices in `Write` and every codec, for an estimated 2%.

## The options

What is left is paid for each batch: a sleep, a poll, packets to other nodes, and cold code. [A trial build](longer-batches-for-updates-switches.diff) changed its settings every 4 s within one run on 32 cores, and the last 2 s of each slot count.

    ./keelson bench --workload peak-b --workstations 1000 --rate 14000 --server-heap-mb 8192 --warm-up-seconds 30 --seconds 170

Each figure is the median of 12 seconds. CPU is in µs for each of the 12,447 commits a second that the whole run carried, so all rows are too high by the same ninth. The p99s are the median second's, in ms.

| | agents | log | agents' threads in use | updates' p99 | the plan's |
|---|---|---|---|---|---|
| Before: batches of 0.4 to 0.55 ms | 192 | 22 | 6.8 | 27 | 45 |
| That, and every update refreshes first | 206 | 21 | 6.8 | 24 | 31 |
| Syncs every 4.5 ms | 186 | 16 | 6.8 | 35 | 38 |
| **Batches of 1 ms** | **158** | **19** | 6.1 | 25 | 45 |
| Both | 163 | 15 | 7.0 | 38 | 53 |
| The leader keeps its sockets on its main thread | 160 | 17 | 5.3 | 29 | 37 |
| All three | 152 | 14 | 5.6 | 48 | 52 |

**This is one run, and its host starved it:** the virtual CPUs waited for 737 s, and a stall had waits of up to 46 s in every setting. Its answers were right. By the means, which include the stall, the agents took 199 before and 172 with batches of 1 ms.

Longer batches gained most, and did not lengthen the tail. Slower syncs gain a third as much, and cost a fifth of the limit. A leader that spreads later gains little beside longer batches, and gives up its slack after a pause.

## The rule

[Longer batches cost `peak-a` its limit](../measurements/server-cpu.md#lazy-unless-someone-waits), since a read is little but batches. So they are twice as long, 0.8 to 1.1 ms, only while a node's own workstations send over 1,000 commits a second, and fewer than one read index for 20 commits, and while most commits take under 10 ms at that node (`CallMix`).

- The cluster's rate of commits, which paces the log's entries, says nothing of reads. A mixed load would have paid for it.
- Quorum reads cannot stand for reads either, since the gateways' probes make hundreds a second.
- A leader without workstations serves everybody's read indexes and reservations. It stays below 1,000, and keeps its short batches.

None of the numbers was tuned. The rule, still without its 10 ms, was switched every 2 s in one run on seven busy cores, with 300 workstations at 4,500 a second, 100 to 400 reads, and right answers:

| | agents | log | updates' p99 | the plan's |
|---|---|---|---|---|
| Off | 283 | 45 | 92 | 172 |
| On | 244 | 36 | 57 | 74 |

So both runs gain 15 to 17% of those threads. Other threads took 65 to 72 µs, so a whole node gains about an eighth. **That gives about 2.15 times Valkey by arithmetic, and misses the goal** without a cheaper store.

## Six servers gained nothing

The first rule did not look at the commits' time. Two clusters ran side by side on the same six servers for 40 s, one with it and one without, each at 17,000 a second. The bare round trip was 2.4 ms, with a p99 of 11.

| | servers' cores | batches a second | a commit at a calm gateway | update, p50/p99 | the plan, mean/p99 |
|---|---|---|---|---|---|
| Without | 5.79 | 13,200 | 17.5 | 26.9/133 | 32.8/98 |
| With | 5.80 | 9,500 | 18.7 | 29.3/205 | 39.4/154 |

It is one pair. Only the cluster without the rule had emptied a node that its host robbed, which explains some of the tail and of the CPU. But two serial writers of the plan need under 40 ms, and the limits come before CPU.
So the rule now asks for quick commits, and is off at those times. **That last condition was not run on separate servers.**

The final rule was switched on one machine again, at 3,900 a second with 64 to 128 reads. Agents and log took 282 µs against 323. The median second's p99 was 16 ms against 15, and the plan's 24 against 20. The worst second's was 156 against 61.
Three heavier runs before it shared their cores, and had backlogs of 18 to 80 s in both settings. They show nothing. All four had right answers.

## What it costs, and what is not known

- By arithmetic an update waits about 0.25 ms longer in each batch that it crosses, and so do the few reads beside it. The medians were not measured apart.
- No two builds were timed alternately on a calm host.
- `peak-a`, `drift` and `crowd` have several reads for each commit, so the rule stays off. They were not timed. A run of `drift --update-share 1` was overloaded, stayed below 1,000 commits a node, and shows nothing.
- The simulation does not use the rule.
