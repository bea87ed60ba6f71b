# Agents and threads

**This holds.** Gateways now [share a side thread](gateways-share-a-thread.md) until it is full.

## The problem

At 40,000 transactions a second on 12 servers, a node's one thread was up to 96% busy while most cores did nothing. The parts of a node read each
other's memory, so none could leave that thread. A profile of `peak-a` (`2506db9`, 20,000 a second, one machine) said where a second thread could help:

| | share of all server CPU |
|---|---|
| sending to sockets, half of it waking the receiver | 27% |
| receiving, polling, and Netty | 17% |
| the log's thread | 13% |
| the gateway's logic and encoding | 9% |
| the log, the sequencer and the replicas | 9% |

Most of it belongs to clients' sockets, so gateways are what must multiply.

## Options

| option | verdict |
|---|---|
| Threads for sockets only, and the logic on one | Not built. It is the smallest change, but each request crosses threads twice, and shipping pages stays on one core |
| Gateways as agents, each always on its own thread | Built, as `-Dkeelson.threading=dedicated`. It pays for its wake-ups at any load |
| **Gateways as agents, which leave the core's thread only when it is full** | Kept |
| Gateways that start on demand, and get their sessions by redirects | Not built. Each client would reconnect and check its cache just when the node is busiest |
| The replicas as a further agent | Not built. They share a write-ahead log and a checkpoint's cut with the sequencer's log. At 24,000 updates a second on three 8-core servers the core was 43 to 54% busy |

A gateway moves with its sockets. It takes them off one Netty loop, drains that loop's tasks, and registers them with the other.

Each gateway has its own ledger and table of recent changes, fed with the core's decoded batches. Sharing one table between threads would need readers that notice
being overtaken by the writer, in the structure that validation rests on. The copies cost about 1.7 µs a commit for each gateway, which is why a node has
one for every three cores, and not for every two as at first.

Values reach a gateway with their decision, and a session's pending changes refer to them. Before, the gateway looked them up in the replicas' memory.

## Threads apart cost more

The first thresholds left the main thread at 80% and came back under 65%. A warm-up at full speed sent the gateways away, and they never came back:
`peak-a` at 35,000 a second then used 3.3 cores, a third of it on the gateways' threads. They now leave at 90%, and come back when both threads together use
less than one core, since together they need about a quarter less.

That was still too eager. At 36,000 a second a leader's gateway stayed apart, and its node took 1.26 cores where `2506db9` took 0.98. A share of CPU was also the wrong sign: on separate machines
a leader in a backlog showed only 83 to 87%. So a gateway now leaves when the thread has no time to rest, and comes back under 1.1 cores.

## Batching

One rule replaces the paces of the loop, the log and quorum reads, and their hurried forms. We switched the intervals every 3 s within one run of `peak-b` at 15,000 a second,
on a machine whose host was busy, with the gateways mostly on their own threads:

| batch / fsync interval, µs | 300 / 1,200 | 500 / 2,000 | 500 / 4,000 | 800 / 2,000 | 800 / 4,000 | 1,100 / 4,000 |
|---|---|---|---|---|---|---|
| server cores, median second | 4.04 | 4.04 | 3.37 | 3.18 | 3.24 | 2.65 |

So we let the interval grow to 1,000 µs under load (`76652dc`). With all agents on one thread that gain was not there. Against `2506db9` at 500 µs, in single runs under a profiler:

| | wake-ups a second | per core | p50 | p99 |
|---|---|---|---|---|
| `peak-a` at 32,000, `2506db9` | 5,850 | 11,113 | read 2.9 ms | 11 ms |
| the same, up to 1,000 µs | 2,980 | 11,238 | 4.9 ms | 16 ms |
| `peak-b` at 13,000, `2506db9` | 5,940 | 4,479 | update 8.4 ms | 27 ms |
| the same, up to 1,000 µs | 2,990 | 4,726 | 9.2 ms | 41 ms |

Sleeping and waking was only 2% of the CPU in both. So batches are at most 550 µs apart, and only the log's interval grows, to 3 ms.

## What is left, and wrong guesses

- We expected fewer wake-ups to bring `peak-a` to four times PostgreSQL. Its cost is for each request: 18 µs to send an answer over loopback, 4 to receive, and 6 in Netty
  and encoding. A transaction needs 1.3 requests, and promise 4 forbids fewer than 1.2.
- Not tried: one connection for both directions between two nodes (their bare acknowledgements are about 3%), a fixed receive buffer (about 1%), writing checkpoints past
  the page cache (up to 8% of `peak-b` where memory is touched for the first time), and a gateway's ledger without outcomes (about 1.5%).
- The split lost a write. A replica that a batch placed replayed the log's decisions before that batch had joined them. The guard scripts and 300 simulation seeds passed;
  seed 315 did not. `FeedTest` now holds it.

## On separate machines

Single runs with TLS and 3,000 workstations. Every answer was right, and no run held the limits.

| servers | build | traffic | carried | per core | p50, p99 in ms |
|---|---|---|---|---|---|
| 3 of 8 cores | `a0f1930` | `peak-b --hot-rate 0` at 24,000 | all | 4,273 | update 15, 365 |
| | | the same at 40,000 | 28,498 | 4,040 | seconds |
| 6 of 8 cores, least round trip 3 ms, up to 23% of a machine stolen | `154b83b1` | `peak-a` at 40,000 | all; the plan 51 a second | 6,299 | read 15, 59 |
| | `2506db9` | the same | all; the plan 39 a second, 357 starved | 7,431 | read 13, 71 |
| | `154b83b1` | `peak-b` at 25,000 | 18,184 | 1,694 | seconds |

At 40,000 on three servers half of the cores were idle, and nearly every update waited for admission. Its floor was then raised, and that run was not repeated.

In the last row the leader's core was 91% busy, mostly outside the kernel, while its machine sent little. Reading the code showed that each waiting reader of the deck plan was compared with all the
others, a fault that [the earlier reservations](overload.md) also had at first. `ed51f337` bounds that. We have no profile of that leader and no run since, so it is a likely cause, not a proven one.
