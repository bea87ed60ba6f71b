# Bursts onto full links and disks

**Found by** running `FullLinksAndDisksTest` on other seeds. On seeds 101 to 124, six failed some case. They had been put down to chance, and three were bugs of the system.

| bug | how it showed | cause | fix |
|---|---|---|---|
| A workstation's link | Every few seconds nothing committed, and dozens of calls ended in doubt | `SendWindow` counted calls. Fifty small fetches passed the link in a millisecond, and so earned fifty commits of 40 KB their way: five seconds of it | While the link is full, commits are also bounded by the commits' bytes that have passed |
| Links between nodes, and disks | Nothing committed for a whole timeout, while writes were staged whose callers had given up | A bulk commit takes credit from its replicas in order. Credit that lies idle does not count, so only the last node holds the queue. When that one was passed over as slow or backed up, the whole queue went at once | A commit that passes a node with idle credit in hand queues again at the others |
| Disks | The leader handed over in the flood, with fsyncs of a second | An fsync of one second convicted a disk even while all were full. The credit allows about that much | Two seconds, while the cluster is overloaded. A hung disk is then named a second later |

## Each by itself

| after | workstation's link | 200 KB onto full disks | 200 KB onto full links |
|---|---|---|---|
| Nothing | 4 seeds of 24 fail | 4 of 50 fail. The worst served 12 calls of 80 | 1 of 50. The mean served 87 of 120 |
| The window | 1 of 60 | | |
| Queueing again | | 2 of 50. The worst served 41 | 0 of 50, and 92 |
| The judge | | 0 of 200 | |

**Tests.** `SendWindowTest`, `JudgeTest`, and `theDisksAreFullOfLargeWritesOnAnySeed`, which was expected to fail.

## What remains

- An open transaction has a timeout for each of its steps, so one that began in the flood can fail ten seconds after it. The script counts that as a failure after the flood (seed 129).
- A leader whose link alone is full can be replaced by an election before it hands over (seed 114). No call fails, but the script demands a handover.
- On full links a node was once judged slow (seed 111, with 100 KB). That is not traced.
