# Which round trips need a quorum

## The problem

Every message that moved a cache was a sync, and so waited for a quorum read: about 1 ms on one machine, and 5 to 15 ms on 24. Yet the latency of
`peak-a` is set by the fifth of its transactions that read the deck plan, and those made two. In `peak-b` a fifth of the updates made one, which also
lengthened the time in which the plan could change under them.

Only one of those syncs proved anything. An update is validated by the sequencer whatever it read. A `read` that has synced has its place in the order,
and its last round trip is there for promise 4 alone: a client that is cut off from its server must not commit.

## What changed

A **refresh** is answered by the gateway at once, with what its feed has brought. Updates use it before their body and at a hot object, and a `read` that
has synced ends with one. An update that writes nothing, or throws, still syncs, since no validation follows. `RefreshTest` holds those two behind a
gateway that has missed a commit.

| | before | after |
|---|---|---|
| quorum reads a second in `peak-b`, three nodes | 1,870 at 12,000 tx/s | 290 at 22,000 tx/s, all of them the gateways' own probes |
| `peak-a` at 40,000, read p99 | 5.1 ms (`6dc2103`) | 4.0 ms (`ec8346f`, which also syncs its log every 2 ms, not 3) |
| `peak-b` saturated on 24 small servers | 28,391 | 63,373 |

These are single runs. The last row compares different machines, the later ones faster, so only part of it is this change. The first run after the change
showed no gain at all (5.5 ms), in an hour when the host's other tenants moved every figure by a third.

Admission judged overload by how long syncs took, and `peak-b` now has none. A busy gateway therefore probes at every tick.

## Rounds that slowed their own leader

On 24 nodes `peak-a` had syncs of 9 to 16 ms over a network whose round trip was about 2. Each gateway began a round every 0.9 ms while one was open, so
the leader answered 19,000 a second, and the slower it became, the more rounds were open. Settings were switched every 6 s under a steady 40,000 tx/s:

| a new round after | rounds a second | mean sync, ms | mean commit, ms |
|---|---|---|---|
| 0.9 ms | 19,700, 19,300 | 15.7, 12.5 | 27, 22 |
| 2 ms | 10,600, 10,600 | 10.0, 8.6 | 17, 15 |
| 2 ms, also when none is open | 10,600, 10,500 | 16.7, 15.3 | 28, 25 |
| 3.5 ms, and 1 ms when none is open | 7,100, 7,100 | 8.1, 8.3 | 13, 13 |

We cannot explain the third row, which made as many rounds as the second. A fixed 3.5 ms would hurt a small cluster on a fast network, so the next round
now starts after half the time that rounds have been taking, between 0.9 and 5 ms (`1fa27e2`). That rule was not run on 24 nodes. On 12, a sync took 2.6 ms.

Not built: having the leader confirm its term for everyone, which makes a sync nearly free in messages and costs a second round trip.

## A hot value ahead of its decision

A gateway without a replica of the deck plan asked for each version on hearing its decision. A version lives 20 ms, so on a slow network many readers came
before the value did, and needed a fetch: 4% of all `peak-a` transactions, which is more than a p99 can hide.

The writer's gateway now sends the value to the others while it is being staged, and each uses it when the feed brings that stage key (`13ece03`). With 3,000
workstations on 12 servers, fetches fell from 50,258 to 34,728 in 20 s, of which some 16,000 are the visits to anywhere. We had expected the plan's share to
vanish, and it halved. What the rest are was not established. The median second's read p99 did not change beyond the noise (13 ms, then 15).

The first version looked only at commits with a reservation. Its test failed, because an object's only writer never reserves.
