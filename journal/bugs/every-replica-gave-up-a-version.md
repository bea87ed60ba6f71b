# Every replica gave up a version that another had

Seed 1016 of the simulation at `4e1aa073` lost the history before commit 25. No current value was wrong.

Of five replicas, two lost their disks amid power cuts. Version 23 of one object was left on nodes 2 and 4, and version 24 of another on node 5. Each asked for what it had missed.
A peer that has only a later version says so, and the asker then leaves a gap in its history. The two rebuilt nodes said that, and their answers came first. So node 5 had a gap from 23 to 26, and nodes 2 and 4 from 24 to 25. Nobody could supply commit 24, and the horizon passed it.

- **A repair that lacks a version now hears all replicas,** and takes the best answer for each. It waits a second for a silent one, and not at all for one that the cluster avoids. The replica that is furthest behind then stays whole.
- **A replica that waits for a repair gives peers its decided, staged writes.** Only one with a full disk did. Without this, two replicas can still leave gaps that overlap.

With both, that seed runs alike until the first such answer, and passes. `ReplicaGuardsTest` has each. The first guess was that fetching the history had passed over a peer that had it. That peer had the gap too.

History could still be lost if a version's only holders were away for that second, and returned with overlapping gaps of their own. That is [fixed](a-slow-holder-lost-the-history.md).
