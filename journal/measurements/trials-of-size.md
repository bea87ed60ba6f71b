# The two trials of size

**The questions.** Does a cluster that holds all of Keelworks' 3.5 billion objects load, carry the peak and survive a lost server? And does one that holds a real 1.5 TB?
One machine has 70 GB of disk, and each separate one about 24. So the first needs 24 of them with objects of 8 bytes, and the second about 240.

Both had TLS, three replicas and 3,000 workstations on twelve machines of 8 cores. Ten had a full cache of 2 GB. Times are p50/p99 in ms, and each row is one slot at 40,000 offered.

## All the objects

24 nodes of 4 cores, 192 shards, at `ce2879b3`. Parts were loaded with 8 bytes, and got their full size when written. Other caches had 34 MB, and slots took 30 s.

- The load took 13 minutes, or 4.5 million objects a second, and two more to link the slices.
- A node then held 440 million objects in 17 GB and 222 files, with 0.85 GB of heap in use. Nothing was found that grows with the count of objects.

| workload | carried | read | update | plan, and changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|
| `peak-a` | all | 14/328 | 28/481 | 97/1,581, 44 | 16.8 | 2.5/31 |
| | all | 13/74 | 25/138 | 91/303, 48 | 16.5 | 2.3/24 |
| `drift` | 35,973, and 7 calls timed out | 713/28,836 | 909/28,443 | 24,248/36,700, 4 | 20.5 | 4.5/43 |
| with the leader's machine destroyed | 38,642 | 35/25,690 | 70/25,035 | 13,042/20,972, 21 | 18.4 | 7.0/45 |

Every answer was right, and both audits passed, of 4.2 million writes each. No slot held the limits. `drift` starved the plan as it did [on a small ship](real-traffic-on-six-servers.md) with that build, so size was not the cause, and we went on.

The destroyed node came back empty, and counted again after 158 s, mostly after the load had ended. Killed once more, it counted after 11 s.

## All the bytes

244 nodes and 732 shards, at `9bf55e5a`, with `history_disk_percent = 5`. The five voters had 8 cores, and the others 2. Other caches had 50 MB, slots took 25 s, and the load's heaps were touched in advance.

    keelson init --shards 732 ADDRESSES    # the voters are nodes 1, 41, 81, 121 and 161
    size="--objects 3500000000 --workstations 3000"    # the first trial adds --load-small
    keelson bench load $cluster $size --workload drift --slice $I/12
    keelson bench join $cluster $size --workload peak-a --slice $I/12 --name a --full-caches 10 --cache-mb 50 --rates 40000,40000

The load took 17 minutes, or 1.4 GB a second, and three more to link the slices. No slice had to start again. A node then held about 17 GB of objects.

| workload | carried | read | update | plan, and changes a second | server cores | bare round trip | quorum read |
|---|---|---|---|---|---|---|---|
| `peak-a` | all but 30 | 57/791 | 155/1,417 | 18,088/27,001, 7 | 70 | 3.2/36 | 43/211 |
| | all | 41/119 | 101/485 | 14,156/23,200, 13 | 61 | 2.3/23 | 37/99 |
| `drift` | 36,338, and 2 calls timed out | 167/25,035 | 416/24,773 | 21,627/33,030, 4 | 96 | 8.6/90 | 41/244 |
| | 37,134 | 53/25,952 | 140/25,952 | 21,627/32,768, 7 | 96 | 9.4/181 | 23/97 |
| with a voter's machine destroyed | 39,450 | 63/5,800 | 183/5,865 | 17,170/25,559, 9 | 86 | 2.9/33 | 34/99 |

**The cluster held 1.5 TB, and every answer was right.** The audits of 3.6 and 5.5 million writes passed. They read the workstations' homes, and not the whole ship. **No slot held the limits, and the plan starved in all.**

- In `peak-a` a round trip between peers took 3 ms and a read of a shard 3 to 4, but a quorum read 40 and a decision 80 to 105. So it is the voters that wait, and not the store.
  244 gateways made 29,000 quorum reads a second, where 24 made 7,000 and six about 1,300: with twelve workstations each, they have nothing to batch. The leader also sends its feed to each.
  A large cluster should keep its workstations on a few gateways, and pass the feed down a tree. Neither is built.
- Leadership moved ten times in 28 minutes after the start, with no fault. `status` named dozens of nodes as slow during the load. We did not find out whether those were hand-overs or elections.
- The destroyed node came back empty, and counted after 216 s. Meanwhile another machine was lost, unplanned. The cluster was given back before that one was replaced.
- `drift` still leaves the busiest workstations 25 s behind, with the fixes for slow readers. Touching the heaps in advance did not cure that.
