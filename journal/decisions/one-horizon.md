# One horizon, pins in the ledger, and baselines

## The problem

Of the journal's first 266 bugs, 29 came from the history and its pins. Each node dropped history by itself, and learned of pins by gossip. So nobody knew where the history began without asking every node, and one dead node made
`oldest()` and every call for a dropped commit fail. A snapshot could be opened on a commit that only one disk still had. A pin that a node's history did not reach cost it a copy of all its shards, and past 16 pins each kept the whole span around it.
A firm wants hundreds of named baselines, for decades.

## The rule

The ledger holds one horizon, the clients' snapshots and the baselines. The horizon only rises, and a commit before it is never newly pinned. So whatever any state of the ledger does not want, no later one does.
That replaced the gossip, the wait for young pins in a move, each node's own record of what it had forgotten, and the search of all shards for the history's beginning.

| who raises the horizon | |
|---|---|
| Any node, for any reason | Simplest. But another program that fills one disk for ten seconds would erase everybody's undo for good |
| A majority of each shard, for any reason | A node that reaches its share first must then drop by itself. The oldest quarter would always be on two replicas, and a pin there would cost the third a fetch |
| Any node for its age and share, and a majority for lack of room or loss | Built first. In a torture run, one small disk among six erased 25,972 of 31,179 commits for all |
| **A majority for any reason, and a node keeps more than its share meanwhile** | Kept. The share is then no hard limit on one node, though `disk_limit_bytes` is. A node that runs out of room still drops by itself, and that is a loss like a damaged file |

`asOf` waits until its pin is logged. Without that wait the horizon could pass between the check and the pin. A snapshot of the present does not wait, since the horizon stays five seconds behind.

## Pins before the horizon

| option | |
|---|---|
| Keep each pin's span apart | One tier of the store for each baseline, which every read of the present steps through |
| Copy the shard at the first pin, and differences for the others, as 0.4.0 did for new replicas | The first baseline doubles the data |
| **An archive of the versions that pins show and that have been replaced since** | Each is stored once. Ten pins on 100 KB of unchanged data cost a new disk 266 bytes, against over 100,000 |

An archive rests on a recent checkpoint. One query makes it, whether the node asks itself or a peer, and the same query gives a patch the versions from before it.
An archive that grows by steps would need a way to advance its base, to merge, and to drop a baseline. Making it anew does all three. That rewrites a shard's archive at every fourth baseline and at every drop, which was not timed on a large shard.

Reading got one rule too: the highest version up to the number, among all the files and store snapshots at hand. Every version is a fact, so more sources never hurt, and the order of patches and the check for outdated files went.

A baseline is confirmed once a majority of each shard's replicas have a checkpoint with both its versions and the pin. The versions alone would not do: a node that starts on a crammed disk drops history before it has applied its log.
When only baselines are left to clear, they count as data, and the disk is full.

## What went wrong

- **Less was deleted than planned.** `Gaps` became a use of `Ranges`, but a repair can still miss a replaced version. `Backfill` and `Retention` are about as long as before: most of them is the handling of full disks, which stays until that is redesigned.
- **A node with no share fetched history** that the horizon was about to pass, and stayed degraded meanwhile. Two guards' tests found it.
- **An upgraded node said healthy before the ledger had its old pins.** It now waits for the first horizon.

## Tests that changed

Five scripted tests demanded the old behaviour: a failure beside a dead node, or opening a commit that one node alone kept. They now demand the opposite. `SnapshotOnOneDisk`, `SnapshotInMemoryAlone` and `ClosedSnapshotIsPinnedAgain` ran on real nodes, and
their successors are simulated or unit tests. Two tests hid a pin from some nodes, which can no longer happen. One fills a disk by its capacity now, since the simulation's other full disk takes no checkpoint.
The random simulation keeps, drops and audits baselines, compares commits and follows changes.

## An independent model review

- **One node could erase all history,** as the table says.
- **A read lost its snapshot** when its only replica restarted on a crammed disk before the pin was logged. A disk that is full anyway now spares young spans, and all spans for five seconds after a start. A pin that takes longer is a known issue.
- **A new client never connected.** Three of its four addresses did not serve, and it went round them again after it had asked them all. That took longer than its timeout, at 220 ms a round trip.
- **A full disk was once reported as mere overload,** apparently since the deadline cut the last try short. The reason of the try before now stands.
- The simulation's checker of times counted the clock of a node that had just been drained, and blamed a commit that was rightly undated.
- **Open: one seed in 1,500 lost its history.** One replica was down, the second had skipped part of the log, and the third lost its disk 200 ms later, amid the second's fetch. The horizon then passes the hole, and so all before it.
- The torture run now keeps a baseline before each fault. 32 power cuts lost nothing. In 24 of them baselines were being kept and dropped, on one node and on three with lost and rolled-back disks. Over 120 baselines were compared whole, half of them before the horizon.
- A deleted test showed that questions which wait for a dead node keep nobody from the log. Such questions still exist, so its check is back.
- With no history to fetch and a slow disk, the test of `saveBeforeCounting` still passed without the guard. Which other cause brings that checkpoint about was not found.
- Only read, with nothing found: `PinnedParts`, `SuspectShards` and shared tables. Not checked: stored differences, file systems without links, and released folders beyond their tests.

## Left to do

- For full disks: report lack of room in `HistoryReport`, and let the leader raise the horizon or end snapshots. Then `makeRoom`, `displaced`, `NO_ROOM` and the reserve's loans can go.
- A disk that writes have outrun still declines a history file. A snapshot of such a commit is in memory alone until there is room.
- `salvage` does not carry baselines. `between` does not compare roots.
