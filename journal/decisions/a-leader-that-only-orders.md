# A leader that only orders

## The problem

On twelve servers the leader's one thread took about 18 µs a decision, and was three quarters busy at 40,000 updates a second. Sockets, TLS and encoding were over half of that, and validation under a twentieth.
Every message of a gateway passed through its node's core, in both directions. And since each connection between nodes carried one direction, nearly every packet drew a bare acknowledgement.

## What was built

| change | how |
|---|---|
| The sequencer is an agent | The core tells it when a term begins and ends, and gives it copies of the ledger and the recent changes. It mails back entries. The core drops those of another term, and checks that none is missing (I2) |
| Answers travel with their entry | The core sends them when the entry commits. Sending them from the sequencer would have cost each commit another hop between threads |
| Messages go straight to their agent | `Routing` picks it on the socket's thread. It is the only state of the logic that threads share, since a revoked or retired node must be shut out for all of them |
| Runners for the nodes' sockets | One for every four cores, three at most. They encode too, so a message must not change once it is sent. The simulation encodes each message again on arrival, and compares |
| One connection for both directions | See below |

Three couplings had been plain calls, and needed a rule each:

- **The voters.** Writes may ride in the log only while the voters are the replicas. So the sequencer stops after asking for a change of the voters, until the core has answered. It never acts on a stale list.
- **Old read sets.** The sequencer looked into the core's table when its own did not reach back far enough. It now starts with a copy of that table, 28 MB at most.
- **Lag.** We forgot that admission must see the new thread's lag. With the sequencer as the bottleneck, `OverloadTest` carried 5,000 updates a second and 10 changes of the plan, where it had carried over 7,000 and 54.

The sequencer has no timer, and ticks when the core does. That keeps it from adding wake-ups.

## One connection

A node is the process that answers at its address. If a caller were simply answered on its own connection, a copy of a node could work with one peer while the original worked with another.

| option | verdict |
|---|---|
| Only the lower-numbered node dials | The higher could never tell a copy from the original |
| Both dial, and one later switches over, with a marker | The receiver must hold messages back until the marker has come |
| **Both dial, and each chooses once, before its first message** | Kept. It takes the connection on which the other has spoken, or else the lower node's. No message is new. A race can leave them on different ones, which only costs packets |

The two connections end together, or a late message on one could follow a newer one on its successor. That made the idle one a danger: with the usual 2 s, one lost keep-alive probe would break it.
It has two minutes. This was found by reading, and no test loses probes.

## Figures

All with TLS, on an AMD EPYC virtual machine of 32 vCPUs.

**At low load,** `peak-a` at 200 a second on three nodes, both builds at once on the same four cores, in one run. Each second, for all three nodes:

| | wake-ups of the agents' threads | their CPU, ms | packets between nodes | of those, bare acknowledgements |
|---|---|---|---|---|
| before | 1,485 | 302 | 1,955 | 974 |
| after | 1,541 | 274 | 1,268 | 241 |

**With every runner on its own thread,** `2f10605c` against `ccd45502`, which also has homes and mixed placement. Three alternating runs of

    ./keelson bench --workload peak-b --nodes 6 --tls --workstations 500 --objects 1500000 --object-bytes 100 \
      --min-reads 100 --max-reads 300 --per-assembly 6 --rate 20000 --server-cores 18 --server-heap-mb 4096 --warm-up-seconds 22 --seconds 10 \
      --server-jvm-arg=-XX:ActiveProcessorCount=8 --server-jvm-arg=-Dkeelson.threading=dedicated

The host starved the first pair, and only the third was free of a long backlog. Threads' CPU is in µs for each update offered.

| | before | after |
|---|---|---|
| carried | 14,439, 19,843, 20,666 | 14,167, 21,492, 19,997 |
| the leader's core | 28.2, 30.9, 30.2 | 16.6, 17.7, 18.9 |
| its sequencer | | 16.4, 17.2, 12.3 |
| its busiest runner of sockets | 14.1, 15.4, 15.8 | 15.9, 16.1, 16.4 |
| a follower's core | 21 to 23 | 14 to 16 |
| all servers, cores | 10.1, 10.9, 10.7 | 11.3, 12.6, 12.3 |
| a decision's p50, ms | 8.2, 5.5, 4.9 | 8.4, 6.2, 4.6 |
| its p99 | 25, 19, 14 | 189, 93, 13 |
| an update's p99 | 10,420, 4,588, 688 | 8,225, 2,769, 29 |

**The busiest thread does two fifths less, where the aim was to go from 18 µs to 5.** Leading now adds 3 to 4 µs to a core, where it added 8. The rest is what every core does: following the feed, and its replicas.
The two new threads a node cost about 15% more CPU when all are apart, which is why they leave the main thread only when that is full.

We had expected 2 µs for the sequencer, as in a loop that does nothing else. But a thread that sleeps between batches of ten decisions pays for each wake-up, and starts with cold caches.
In a profile at 2,000 a second on shared cores, sleeping and waking was a quarter of that thread, reservations a sixth, encoding entries an eighth, and probing the read sets 6%.

## Tried or considered, and not taken

| option | why not |
|---|---|
| Three voters, which is `MAX_VOTERS = 3` in `RaftLimits` | The manual tells operators to use five nodes or more, so that one may restart while another is down. Three voters would end that (I9). And in `simulate capacity` at 40,000 they gave 23/61 ms against 24/68, with the leader's card 80% busy against 82%. Of 48,000 both carried 43,000 to 45,000 |
| Relaying the feed in smaller clusters | Not built. The leader sends each node results in every step anyway, so a relay saves bytes, and adds packets and a hop to each answer. It still [begins at 22 nodes](feed-relay.md). Equal copies of the feed are now encoded once |
| Waking the sockets' threads for each hand-over | Not built. Their pace is what joins all agents' messages into one packet |

## Server CPU

The aim of 1.2 and 1.3 times the floor's was not reached, and the ratio was not measured again. A profile of `peak-a` at 9,000 small transactions a second on four shared cores is flat. Shares of the main threads:

| | % |
|---|---|
| `send`, of which a third wakes the receiver | 28 |
| TLS, with Netty's handler | 12 |
| `recv`, polling and resting | 12 |
| encoding and decoding | 8 |
| the core's step | 9 |
| a gateway's calls, feed and answers, with their encoding | 18 |

A read index already takes one `recv` and one `send`, and shares its wake-ups and its quorum read. Two needless items went: the whole status was built four times a second, certificates and all (1% of the main thread),
and a read set was sorted again to take out a deferred read (7% of the sequencer's). Reading TLS past Netty's handler would save about 3%, and skipping the poll before a sleep under 1%. Neither was built.

## Left to do

- A leader with no replicas is the next large step for its core, and fewer turns of each thread the next for all.
- [A review](the-leaders-review.md) has the first run on separate machines. The share below which the sockets and the sequencer return to the main thread, 0.6 of a core, is a guess.
- The simulation has no thread for the sockets, and its cards still charge for bare acknowledgements.
- Two scripts of the simulation, `SlowDisksTest` and `ReliefTest`, had failed for half of all seeds, and passed only for theirs. The first showed that a page cannot be fetched at all while a read of the disk takes over 3 s.
