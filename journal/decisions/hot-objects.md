# Updates that read a hot object

[deferred-numbers.md](deferred-numbers.md) continues this: on separate machines, rounds alone were not enough.

## The problem

In `peak-b` a fifth of the updates read the deck plan, which changes 50 times a second. Such an update lost whenever a change was logged between
its read and its validation: a quarter of the time on one machine, and nearly three times each on twelve once they fell behind. Its first two retries
were unaided, because a reservation made the plan's writers wait, and their chain was nearly full.

## The model

A throw-away event model had the delays alone: a hop of 0.8 ms, a durable round of 3.3, bodies of 0.7, and the plan's value in the log. *Slow* doubles the delays.
The first three rows come from an earlier model with the same delays, which gave the readers' p95. Times are in ms, for 50 changes a second.

| scheme | attempts lost, per reader | readers' p99 | writers' p99 | slow: lost, readers, writers |
|---|---|---|---|---|
| plain retry | 1.4 | 49 (p95) | 29 | 7.6, 356 (p95), 106 |
| every writer waits for the readers in flight | 0.01 | 25 (p95) | 465 | writers starve |
| deferred commit numbers | 0 | 17 (p95) | 43 | 0, 35 (p95), 149 |
| rounds: readers go after 15 ms on the clock, and the writer is granted after them | 0.003 | 39 | 258 | writers starve |
| the same, with the writer granted beside them | 0.016 | 44 | 56 | 0.06, 113, 962 |
| readers go at boundaries 32 ms apart, as long ones did | 0.008 | 66 | 40 | 0.04, 320, 221 |
| **readers go after the writers that came up to 10 ms later** | 0.013 | 48 | 43 | 0.04, 183, 198 |

Two things mattered. The first writer must run beside the readers, so that a round costs only what the slowest reader takes beyond it. And readers must be due by the
writers' arrivals, not by the clock: a backlog of writers then makes rounds longer and fewer, where a clock makes it grow for ever. A time limit of 1.6 times the
readers' mean, instead of 1.3, cut their losses to 0.002 and raised the writers' p99 by a third. The client asks for 1.5.

At 90 changes a second the chosen rule gave p99s of 86 and 91 ms, and 26 and 24 with half the delays. One change takes four hops and a durable round whatever the readers do, so
that rate within 50 ms needs a quicker cluster than the model's.

## What was chosen

Rounds, by ordinary shared reservations with a time limit. They are advisory, so validation and the promises are as they were.

- **Not deferred numbers.** They are the best for readers, and the writers' p99 is much the same. They need six new safety rules, and change what a new leader must do. They were not built.
- **Not a gate at each gateway,** which would hold its readers and report once for all. Recall, release and grant are three messages for each gateway and round: 7,200 a second
  for 48 gateways, against 16,000 for 8,000 readers. That saving did not pay for a second queue, and at `peak-a`'s 400 readers a second the gate sends more. It was not built.
- **Writers reserve after their body.** A first version predicted which hot objects a body would write, and reserved them before it. With four plans, a writer whose
  prediction was partly wrong took a reader's place in the queue, and some waited 2.5 s in simulation. Reserving after the body knows the set, and costs one more round trip.
- **A body that writes one hot object and only reads another is a reader.** As writers, such bodies of 200 ms ran one by one between the plan's changes.

The boundaries, the second unaided retry and hurrying went away. What is left is hot detection, the choice of a start, reservations, and the commits that wait for them.

## On one machine

Three nodes and the workstations shared a busy machine, so counts can be trusted and times are upper bounds. Single runs of 8 to 10 s, at `318c4ac` (plain retry,
with the value in the log) and `55c40ee` (rounds). `spiral` and `silent` had 150 workstations and 200 updates a second; *crowded* is as in [reservations.md](reservations.md).

| run | attempts: plain, rounds | update p99 | plan's p99 |
|---|---|---|---|
| `peak-b`, 100 workstations: reruns of the plan's readers | 0.26, 0.025 | 18, 12 | 24, 17 |
| `spiral` | 1.66, 1.09 | 67, 76 | 29, 38 |
| `spiral --compute-ms 200` | 1.99, 1.80 | 6,029, 2,949 | 264, 222 |
| crowded | 1.99, 1.86 | 3,834, 383 | 42, 34 |
| `silent` | 1.61, 1.09 | 187, 107 | 954, 141 |

A frozen client now holds writers up for its time limit, not for its lease.

Later runs had a machine with twice as many runnable threads as cores. They count only the reruns in which nothing but the plan had changed. Plain retry is the same build without the readers' reservation.

| run | lost to the plan: plain, rounds | plan changes a second, with rounds | their p99: plain, rounds |
|---|---|---|---|
| `peak-b`, 100 workstations, `--hot-rate 90` | 0.33, 0.025 | 89 | 28, 47 |
| `drift --update-share 1`, 60 workstations | 0.47, 0.042 | 52 | 120, 34 |
| `peak-b`, 60 workstations, `--plans 8 --hot-rate 100` | -, **0.081** | 99 | -, 36 |
| `storm`, 200 workstations | -, 0 | 50 | -, 19 |
| `peak-b`, 40 workstations, a plan of 64 KB | -, 0.028 | 50 | -, 134 |
| `peak-b`, 30 workstations, a plan of 1 MB | -, 0.013 | **32** | -, 4,751 |

With eight plans only 7 reservations ran out, so most losses were probably to a plan that the client had not predicted.
A large plan is uploaded as a delta, but is still staged and synced whole, and that is in its writers' chain.

## On separate machines

Twelve 4-core servers, 3,000 workstations, TLS, `peak-b`. Single runs of 10 to 15 s on one set of machines, all with right answers. The loop and the log
still had their fixed paces. The plain run came last, on freshly restarted servers, and its build hurried the nodes.

| offered | scheme | carried | reruns of the plan's readers | attempts | update p50, p99 | plan changes a second, p99 |
|---|---|---|---|---|---|---|
| 16,000 | rounds | 16,002 | 0.08 | 1.25 | 17, 156 | 49, 253 |
| 25,000 | plain retry | 18,611 | 2.7 | 1.87 | 4,522, 14,680 | 29, 15,335 |
| 25,000 | rounds | 22,954 | 0.73 | 1.60 | 1,393, 6,685 | 37, 9,634 |
| 40,000 | rounds | 17,487 | 0.83 | 1.59 | 17,564, 25,035 | 34, 22,938 |

**Neither scheme met the limits, or carried 40,000.** At 16,000 a commit took 13.5 ms at its gateway, which is the model's slow case, and the writers' p99 is near the model's for it.
The reruns there include those lost to neighbours; 203 reservations of 37,000 ran out of time. In the backlog the leader's thread was 80% busy, most cores were half idle,
and most updates waited for admission.

Two faults of ours showed in those runs. Threads of one client that lost to the same change made an ordinary object count as hot, which fits there being twice the expected number of reservations.
And an update kept its admission pass while it waited for a grant. Both are fixed, and neither fix has been measured on separate machines.

## Wrong guesses, and what remains

- A reader's patience first ran from its arrival. With bodies of 0 to 500 ms, readers of three lengths then fell due during one long round, and a writer waited 1.4 s in simulation.
  It now runs from the end of the long readers that hold the object.
- A quarter of `peak-b`'s commits lose to a stale start. Always refreshing first took the requests from 2.8 to 3.7 a transaction, and the transactions per server core from 1,539 to 1,477.
  That was on an overloaded machine, so it shows no gain, and no more. The start is unchanged.
- The chain is the limit: a durable round and four hops for each change. Only showing the next writer a value that is not durable yet would shorten it much, and an attempt could then see a write that never commits.
