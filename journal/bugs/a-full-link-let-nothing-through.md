# A full link or disk let nothing through (K16, K26)

**Found by** an independent model tester, on a workstation's link. The other cases were found while fixing it, on real nodes in a network namespace with shaped links, or with slowed fsyncs.

**How it showed.** Offered three times the capacity, in calls that succeeded in each 5 s:

| the limit | capacity | before | after the flood, before | now |
|---|---|---|---|---|
| A workstation's link, commits of 40 KB | 52 | 0 | Nothing for 30 s | 52 |
| The same, reads | 52 | 0 | Nothing for 15 s, when the run ended | 50 |
| Links between nodes, commits of 40 KB | 420 | 5, and four elections | Recovered | 410 |
| The same, commits of 1 MB | 30 | Falling to 0 | Nothing for 15 s | 28 |
| Disks, commits of 40 KB | 245 | 0, all in doubt | Nothing for 15 s | 240 |

**Cause.** Every queue was first in, first out, was bounded by memory and not by time, and held work that could not be taken back. Once it was longer than the timeout, all that it
served had been given up. The client's places expired after a second, so they bounded nothing. Between nodes, heartbeats and read indexes stood in the same queues.

**Fix.** Two rules, each written once and used by the client, the gateway and the replicas' credit.

- `Throughput`: keep under way only what has lately passed in a fraction of a second. The client applies it only once it has found its link full.
- `QueueOrder`: once a caller gives up while waiting, serve the newest first. It needs no deadline on the wire, and a backlog that everybody outlasts stays fair.

A gateway also refuses a waiting commit as soon as its client resolves it, so the caller gets `OverloadedException`. And a node is not judged on its links or disk while half of its peers hold writes back,
since they do that only when a majority is full.

**Wrong guesses.**

- The window first counted all that had passed. One fsync ends a whole queue at once, so it grew with every round. A slow passage now counts only in part.
- Dropping an abandoned upload freed its credit while its bytes were still queued for the disk. Credit then went out as fast as callers gave up.
- A bulk commit could pass each replica's credit in turn, as each link was backed up for a moment. It now needs a majority's.

**Tests.** `FullLinksAndDisksTest`, all of whose cases fail without the fix, and `JudgeTest`. The simulation can now narrow a workstation's link and a disk.
`LoggedWritesTest` reaches the sequencer's own bound with commits that have reserved a hot object, since a gateway now stages the others by itself.

**Cost.** After a pause, a burst of over 64 KiB at a gateway takes a few round trips to get up to speed, and so do bulk commits of over 1 MiB together. Disks whose fsyncs come to take well over 100 ms get little more than that burst from each gateway for each fsync. One flag in the pulse of protocol 6.
While the cluster is overloaded, a node that really has a slow link or disk is not named.

**What remains.** Each client and each gateway may always have one call under way, so thirty clients on 3.5 Mbit/s still queue for seconds. A leader whose own link alone is full of the log
looks like one with a slow link, and hands over once. The next then needs 8 s of evidence, and the one after 32.
That is kept on purpose: only a handover shows whether another node's link is faster. If it is, one handover ends the overload and no call fails (`aLeaderWhoseLinkAloneIsFullHandsOverAndNoCallFails`).
