# A restart at four fifths of capacity, in 0.6.0

A follower is killed for 20 s during `peak-b`, on real processes. Each row is one run, and all passed their checks. The nodes' counters were read every two seconds.
"Settled" is the bench's `node_counts_again_s`, which runs from the restart and includes the history.

| run | settled after | p99 before | p99 at worst | refused |
|---|---|---|---|---|
| 3 nodes on two shared cores, heaps of 2 GB, 9,000 a second of the 11,700 that they can do | 36 s | 20 to 150 ms | 8.4 s | 63,635 |
| The same at 7,000, under a profiler | 26 s, once the load had ended | 10 to 150 ms | 1.8 s | 33,663 |
| 3 nodes on 12 cores of a 32-core virtual machine, 22,000 a second | 60 s, once the load had ended | 20 to 300 ms | 5.8 s | 134,532 |
| 6 nodes there, 18,000 a second. The host was busy, and there was a backlog before | 32 s | 2.2 s | 5.5 s | 0 |

    ./keelson bench --workload peak-b --workstations 600 --min-reads 50 --max-reads 150 --cache-mb 24 --rate 22000 \
        --seconds 84 --warm-up-seconds 14 --server-cores 12 --kill-node follower --down-seconds 20

So the fault is real, and so is the p99 of 7 s that stays. The new process listens after about 6 s.

## Why

There are two ways back, and each ends in the same loop.

- **The leader still has the log** (the first two runs). The replica repairs every missed version, at twice the rate of new ones. New writes wait behind those in the staging area, and each checkpoint logs them all again. It was full after 8 s.
- **It gets a snapshot** (the last two). It first repairs all decisions since the floor, for 8 s, though its copy and then its history fetch those versions again. The copy then fills memory up to two checkpoints, which is just where staged writes are declined. A shard that is done begins to fetch its history beside the others' copies.

The loop: the node declines new writes, and must fetch each from a peer. In the third run it repaired every version that it applied for 20 s, and copied in only half of those seconds.
It also reports that it is busy, and so the leader has every commit staged instead of logged. The cluster then carried half to two thirds of the load. The queue grows in the workstations, and with a fifth of slack it lasts several times as long as its cause.

A repair from files costs its peer about 4 µs a version on a history thread, mostly for passing over the entries that were not asked for.
