# Overload that fed on itself

The read queue and its pace have since given way to [credits](flow-control.md), and the limit on updates to [a later one](admission.md).

Runs are single, of `peak-b` on a 32-vCPU virtual machine with three nodes on 7 cores. Other work ran on 8 further cores, and the same
build varied by 15% between runs.

## The problem

`peak-b` sometimes fell into a backlog of seconds and stayed there, at rates that it otherwise carried with ease. Two things were needed
to understand it: what starts it, and why it does not end.

**What starts it** was found by logging every turn and fsync over 14 ms beside the disk's own counters. See [stalls.md](../measurements/stalls.md).

**Why it does not end** showed once the load was simply set too high: 1,000 workstations and 19,000 a second, where 14,300 is the most
that we saw these nodes carry. They then committed 8,600. So any backlog at a load between those two figures was permanent. Two loops kept it so:

- With 4,000 updates in flight a commit took 70 ms, so 40% of attempts conflicted and nearly every reader of the deck plan ended up reserving.
- Each waiting reader was compared with all the others. That took a third of the leader's thread, and made its turns longer still.

The limit that we had (`5812063`) acted at 150 ms, which is ten times too late for conflicts, and it acted by refusing a commit. The client
then backed off and sent the same, by now stale, commit again.

## Options

| at 19,000 offered | committed | attempts | deck plan, changes a second and p50 |
|---|---|---|---|
| as it was | 8,579 | 1.72 | 27, 12 s |
| readers no longer compared; excess commits queue at the gateway, limited by their own latency | 10,710, 8,995, 8,513 | 2.0 | 33 to 43, 3 to 6 s |
| the same with the limit fixed, switched within one run: 128 | 10,871 | | |
| 64 | 9,532, 10,385 | | |
| 40, 24, 16 | 9,025, 7,491, 5,774 | | 53, 24 ms over the whole run |
| **excess updates wait at their first sync, limited by the syncs' latency (`502849c`)** | 12,542 | 1.56 | 48, 98 ms |

The middle rows were not committed. They taught us two things. A commit that queues goes stale, so every transaction wasted one whole
attempt; an update must wait *before it reads*. And the latency of commits is a poor signal: hurried ones are quick whatever the load, and a
slow disk makes all of them slow without any overload. A sync crosses the same two threads and no disk.

Nothing has to tell a client to sync first. It already does once half of its stale starts fail, and in a backlog they do.

## What went wrong, and what remains

- The floor was first 16 updates a gateway. On [separate machines](../measurements/separate-machines.md), whose round trips vary between 1 and 10 ms, the limit
  sat there with 40% of the CPU idle: 24 nodes carried 30,600 a second, against 39,400 with a floor of 64 (kept) and 45,900 with 128. On one
  machine, 128 doubled the reservations under overload.
- Gateways do not agree. Under overload their limits ranged from 20 to 220.
- An overloaded cluster now does about 90% of its best, so a backlog clears only below that. At 13,000 a second, freezing all nodes for 1 s
  left a backlog that had not cleared 12 s later.
- `keelson torture overload`, with tiny updates on three shared cores, kept 75% of its capacity in two runs (14,596 of 19,234 and 16,505 of
  21,727 a second). The aim is 80%. The earlier limit kept 79 and 89% of a capacity of about 12,000.

## A mass cold start

Admission counts updates, and nothing limited what cold caches took of a node's thread: up to 256 pages, or 6.6 MB, in every turn. 1,000 latecomers
filled 23 GB beside 1,000 workstations at work (`--latecomers 1000 --cache-mb 24`). Single runs of 24 or 30 s, on a faster machine than the above:

| | worst wait | read p99 | nodes' time in collections |
|---|---|---|---|
| `6dc2103` | 10.7 s | 301 ms | 4.9 s |
| answers of 16 pages, paced, and modest sessions first | 3.2 s | 1,581 ms | 2.7 s |
| the same, with the latecomers in processes of their own | 0.28 s | 32 ms | 2.6 s |
| and a finished fetch lets go of its results (`46e6e43`) | 0.06 s | 9.2 ms | 0.5 s |

Two of the three causes were not what we had guessed. **The benchmark was one:** latecomers shared JVMs with the working workstations, whose virtual threads
stood behind theirs. So the first two rows overstate the servers' part. **The collector was another:** each young collection copied 100 MB. A fetch that had queued
was in the old generation, and after its death it still kept its 400 KB of results alive until the next marking.

The pace was first 32 µs a page, which would have held pages with one small object to 31,000 a second. It now goes by the size of the session's last pages.

An earlier try (`35daf64`) paced pages but kept answers of 64, each 1.7 MB and a humongous array. Reads still waited 1.2 s, and it was taken out.
