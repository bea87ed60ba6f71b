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
