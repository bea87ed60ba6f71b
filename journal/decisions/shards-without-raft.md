# Shards without Raft, and a Raft of our own for the sequencer

## The problem

The starting design ran one Raft group for each shard and one for the sequencer, on SOFAJRaft. The goal of 13,000 transactions per
core-second leaves 77 µs of server CPU for a transaction. An earlier study of the libraries, on three processes with fsync, had measured:

| | Ratis 3.3.0 | JRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| CPU per entry, 1 group / 8 groups | 790 / 1,900 µs | 240 / 530 µs | 61 / 270 µs |
| CPU per quorum read | gave stale reads | 910 µs | 560 µs |
| follower with a wiped or old disk | stuck | recovers, but lost 88 of 134 writes ungated | stuck |

Three gateways that each read the present once a millisecond would spend 2.7 cores on JRaft's quorum reads alone, and the whole budget
at 40,000 transactions a second is three. Every library also needed its votes and acknowledgements gated from outside for I9.

## The observation

A shard's log would order staged writes, but staged writes need no order: they are invisible, take no locks, and get their order from
the sequencer. All that a shard promises is that a majority of its disks hold them. So a gateway sends them straight to every replica.

| | a Raft group a shard | no shard leader (built) |
|---|---|---|
| hops to stage | gateway, leader, follower, leader, gateway | gateway, replica, gateway |
| a replica dies | an election for each shard that it led | nothing |
| a replica returns with an old disk | the rejoining rule, in every group | its state is a prefix of the feed, so it is only behind |
| a replica missed a write | the log catches it up | it must fetch it: new code (`Replica`, about 350 lines) |
| flow control | the log's window | had to be added; see below |

That left one Raft group. We wrote it (`replication`, about 1,200 lines), because what we needed from it was mostly what the libraries
lack: the rejoining gate, a one-round-trip quorum read, a log shared with the shards, and running inside the seeded simulation.

**Neither library was built into Keelson and measured side by side.** The choice rests on the figures above, and on the result: a
whole `peak-a` transaction now costs about 100 µs, a ninth of one JRaft quorum read.

## What it cost

- **Two holes in our own rejoining rule,** both able to lose a commit, were found by a model before any cluster ran. See
  [rejoining-model.md](../measurements/rejoining-model.md).
- **No flow control.** We guessed that TCP and a resend timer would do. On virtual machines joined by 50 MB/s tunnels, eight loaders
  showed otherwise: a majority outran the third replica, 7,700 messages were dropped at full queues, that replica fetched 2.5 million
  versions by repair (hedged, so often twice), heartbeats queued behind all this, and five of the eight loaders failed. `a08f5b7` gives each
  replica a 4 MB window. Small writes go when a majority has room; bulk writes wait for every replica that answers. Nothing is resent on
  a timer, and a decision says how large it is so that a replica knows how long to wait before repairing. The same load then finished, at
  109,000 objects a second, which was the tunnels' limit.

## Two details that took thought

- **A replica may not simply jump ahead and copy.** It may hold one of only two copies of a staged write, and jumping would drop it. It
  jumps only to the floor, which a majority has checkpointed. Above the floor it repairs, and a peer that has since overwritten the version
  says so, which makes the replica unreadable until it has applied the later one.
- **A copy needs no pinned snapshot.** Copying in passes does not converge when a pass outlasts the history that is kept. The replica
  instead follows the feed and copies one range at a time as of the number that it has just applied.
