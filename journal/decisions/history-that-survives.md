# History that survives disks, moves and clocks

## The problems

All were seen through the public API of 0.2.0, and are now tests: `HistoryTest` and `ClocksTest` in the simulation, and `HistorySurvivesTest` on real nodes.

| input | result | cause |
|---|---|---|
| Each of three nodes gets an empty disk, after `status --wait` | All history was gone | Status ignored the history. And a fetch that was given up counted as done, even if the peer had only said "not saved yet" |
| A snapshot older than the history, and then moves | `SnapshotTooOldException` | A new replica fetched backwards to the first hole, and the pin lay beyond it |
| Four nodes, and writes to one shard | `oldest()` was 0, and 505 of 703 commits were too old | It asked only for the log, which the node without that shard had room to keep |
| A leader's clock is 5 minutes fast | `commitAt(now)` was 229 of 836 | A binary search over times that were not in order |
| All clocks are 10 days ahead for 3 s | The history was erased | It aged by the time of day |

## When a fetch is done

A node's wants are now derived from what it has, and each is *needed*, *unconfirmed* or *gone*. Only "too old" from every peer makes one gone.

Two states would have been simpler. But every new node of an old cluster ends at a hole that nobody can fill, and a dead peer never says so. `add-node`, run to replace that very peer,
would have waited for ever. So an unconfirmed want keeps status from saying healthy, and does not keep the node from being ready.

A peer gives only what it has saved, and saved every 30 s. Now that status waits for the fetch, that would have added up to 30 s to each step of a rolling restart. So a peer that is asked takes a checkpoint.

A fetch used to stop at 90% of the share. The first shard could then take all the room, and a node that was full of old history never filled a recent gap. It now fetches regardless, and the oldest part goes as usual.

## Pins beyond the history

| option | |
|---|---|
| Hold the move until the pin ends | It does nothing for a lost disk, and a drain would wait for a backup |
| A patch that jumps from the pin to the node's first snapshot | Smaller. But it is useless once that snapshot is dropped, so it would pin a second span, and no peer can list what changed in between without a full scan |
| **Copy the shard at the pin into history files** | It uses the shard copy's query and the patch's stored layout, and rests on nothing else |

The price is a whole shard for each such pin, on the nodes that did not have it. A peer also tells a fetching node of its pins, since that node may finish before the next heartbeat.

## Too old while a node is dead

Only "too old" from every holder was final, and a dead node never says so. `versions` and `oldest` did not wait for it. Every other call for a dropped commit ended in `UnavailableException` at its timeout.
A torture run met this with a new node, but any dead node does it.

| option | |
|---|---|
| Take "out of reach" for too old, as `versions` did | A gateway also says it when one holder lacks the commit and the others are just slow, or when it is cut off itself |
| Say too old at the timeout | 30 s for each such call |
| **On "out of reach", ask for `oldest()`, and say too old if the commit is before it** | It takes a quorum read and a second search, about 2 s in all. The calls cannot disagree with `oldest()`, and `versions` needs no rule of its own |

So what only a dead node has kept is too old until that node returns. A `snapshot` and a backup, which were pinned while they were the present, still wait.

Only a pin that lasts 3.5 s gets a copy. But a small shard moves in under a second, and 6 seeds of 4,000 lost a young snapshot that way.
Copying for every pin had kept a move unfinished for a minute, and waiting for every young pin would never end under a steady run of reads.
So a replica waits only for the pins that it heard of while it caught up, until each has lasted or expired. Short reads cost a move one more lease, and no copy.

## Records in a log that a snapshot replaces

A snapshot of the log carries no records of commits. In 1 seed of 5,000, the last copy of one lay in the log of a node that had crashed before its checkpoint, and was then sent a snapshot.

| option | |
|---|---|
| Send the records with the snapshot | The sender may lack them too, as it did here |
| Apply the node's own entries first | A second crash before the checkpoint loses them again, since a start replays the snapshot and applies nothing before it |
| **Take the records out of the replaced entries, also at a start** | It goes beside the rescue of their writes. The snapshot's epochs tell which were committed |

## Times

| option | |
|---|---|
| Never let times go back, as a hybrid logical clock does | The search is simple. But 3 s of a wrong clock would date the next 10 days of commits alike |
| Store the jumps in the ledger, or in each commit's record | A new format for the data folder |
| **Date by the median clock, and begin an epoch when it jumps** | The ledger already lists the epochs, also in released data. Times rise within each |

`commitAt` searches each epoch, and answers only if there is one candidate. It asks the leader for the time, which refuses the future, and waits until the millisecond is over so that the answer stays.

What cannot be known is refused. If most clocks were wrong for a while, nothing tells when between two commits they went wrong, so that whole gap has no sure commit.
If they were wrong by less than the pause before the next commit, nothing shows it, and the times are simply those of the servers. The same holds once the commits from before a slow spell have been dropped.

After clocks were set back, a later gap may be an outage, or the jump of a slow clock that was put right. Every gap that passed the time from which they were set back used to be refused.
But such a jump is at least as long as the clock was behind, so a gap that is over a second shorter is now answered. A longer one cannot be. These two leave the same times in the log:

| | first gap, 3 s | then | second gap, 4 s |
|---|---|---|---|
| Fast, then mended | The clocks jump ahead | They are put right | An outage |
| Slow, then mended | An outage | They fall 3 s behind | They are put right, in an outage of 1 s |

A time early in the second gap means the last commit before it in the first case, and an earlier commit in the second. Recording each step of the clocks would tell them apart, but not if the step falls while the nodes are down.
So the torture run does not demand answers for the times of outages once most clocks have been wrong.

A node that leads straight after its restart does not know the last time in the log, so the moments by which its clock is behind may be refused as coming twice.

The history ages by the monotonic clock, whose leaps count only as far as the time of day agrees, continued from the last checkpoint. Nodes exchange ages, not times. Counting the time that a node was down would need the time of day, and a machine that boots with a wrong one is the usual case.
So a cluster that is mostly switched off keeps more than `history_days`, within its share.

## What went wrong

- **The clocks first had a message of their own,** between all voters, ten times a second. The pulses that find slow machines already had the round trip that a reading needs, and now carry the time.
- **A one-way reading would not do.** A paused leader wakes to a queue of old readings from every peer, and they would outvote its right clock. A reading counts only if its round trip was under 500 ms.
- **Readings were carried forward by the monotonic clock alone.** The simulation makes that leap too, and a commit was dated 17 minutes ahead.
- **Leaders 200 ms apart made a time come twice.** A new leader now goes on from the last time in the log, unless that is far ahead.
- **One candidate was not enough.** In a torture run the clocks were 3 s fast, then right, then slow. A time that only the fast ones had shown led to their commit. It is now refused if a later epoch began before it.
- **Every pin got a copy.** In a torture run with unequal disks, short reads of old commits kept two nodes fetching, and a move unfinished, for over a minute. Only a pin that is held for 3.5 s now gets one.
- **While all clocks were ahead, tomorrow had an answer,** which changed later. For 30 s after a jump forward, the times since are now refused.
- **That doubt does not outlast a restart.** With longer objects, one simulated run in 2,400 set every clock 3 s ahead and then restarted every node. A time half a second in the true future led to commit 78, and to 82 after the clocks were mended.
  No node could have told that from an outage, so it is a stated limit. The simulation's check does not excuse it yet, and its objects were left as they were. One other such run, on an earlier build, lost old history, and was not kept or explained. 7,000 later ones lost none.
- **A leap of the monotonic clock under half a second was believed,** and dated a commit 435 ms ahead. The limit is now 50 ms.
- **History that did not fit a small disk was fetched for ever,** and the moves that waited for it never ended. Two torture runs found it. A fetch that has filled the disk now holds up nothing.
  That was half of it: each later check of such history also began a new wait of 13 s for young pins, and these added up to over a minute.
- **Those 7,000 found two more.** The history was cut at a commit dated days behind, and a time among the dropped commits then led to that one. A gap that is older than the history's age is now refused.
  The other was a leader outvoted by readings that took 300 ms, which dated a commit 376 ms early. That is within the stated half second, and was left.
