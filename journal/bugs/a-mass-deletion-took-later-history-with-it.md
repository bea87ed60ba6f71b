# A mass deletion took later history with it

**Found by** torture seed 61002, whose history began 316 commits after the last deletion of its cargo. The checker allows it to begin no later than that deletion. The run's folder and options were not kept.

**What was lost.** No commit and no current data: only the ability to read and undo those commits, and the deletions before them.

**Cause.** The history is dropped a span at a time, and a span is meant to hold a quarter of the share at most. Its size was taken to be that of its files. But a deletion adds 20 bytes to a file, while the span's store snapshot keeps the whole object. So:

1. Deletions never made a checkpoint due. One span took all of them, and every commit until something else did.
2. Spans of deletions looked tiny, and were joined with each other and with what followed, for up to a quarter of `history_days`.

Once the deleted objects exceeded the share, that one span had to go, and the history fell from over its share to almost nothing. With the defaults it could take 42 hours of later commits along.

3. A second way, found by reading: the horizon can rise between a node's collection and its report. The report then left out the span that the horizon had passed, but still counted its store snapshot, and so asked for the next span too.

**Evidence.** Each of the three gives that symptom in `MassDeletionTest`. Which one struck the first run cannot be told without its folder.
Five runs of seed 61002 with only `small-disks`, on three to five nodes of 0.6.0, passed. With half as much cargo again, on four nodes, 0.6.0 failed one run of two in the same way, by 243 commits. The fix passed two of two.

**Why it hid.** The simulation's disks charge nothing for store snapshots. In the torture run the cargo on one node is close to the share, and exceeds it only with some placements.

**Fix.** `ShrinkageWeigher` looks up in the store's indexes, on a history thread, by how much a span's first write of each object shrank it. A deletion shrinks it to nothing. The span's files hold the new values, so files and shrinkage together are at least what it replaced. That counts when spans are joined, and a checkpoint is due at an eighth of the share. A store that is smaller than a quarter of the share is not looked at.
The first fix weighed only deletions, to save a look-up for each written page. That left the same loss for large values that are overwritten with small ones. Now a larger store pays that look-up, in order of id and off the node's thread. Its cost has not been measured.
A report counts no store snapshots while a span that the horizon has passed is still there. The checker is unchanged.

| option | why not |
|---|---|
| A margin in the checker | It would have excused 42 hours |
| Weigh spans by the store's tally of replaced bytes | A large object that is edited in each span would keep all of them apart, though joining them frees its copies. It also comes too late to cut a span |
| Weigh all replaced bytes, not the shrinkage | Counts a value twice, in one span's file and as the next one's replaced bytes, so an ordinary load would have twice the spans |
| Look up a sample of the pages | Misses a few huge values among many small writes |
| Keep a heavy span past the share | Breaks `history_disk_percent` |
| Rewrite the span's newer commits as a patch | Exact, but copies up to a share of data, and needs the size of each commit |

**What remained.** A span ends at the next checkpoint, so a commit that alone exceeded the share took along the commits of the next tenths of a second. That is [fixed](a-heavy-commit-took-later-ones-along.md).
An index does not tell the sizes of a block's small objects, so they are taken to be equal. A weight that is found after its span's checkpoint is stored by the next one, and a restart in between forgets it. The weights are stored from cluster version 0.7.0 on.

**Tests.** `MassDeletionTest`, on a real store. All five cases of deletion failed before the first fix, and the overwriting in one commit before the second.
