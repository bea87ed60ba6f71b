# No growth

## The problem

Full disks had caused 22 of the journal's bugs. Two decisions were behind nearly all of them.

1. A shard took writes while a majority had room. So a full replica *starved* as a matter of course, and moves, floors, history and repair each needed a rule for it.
2. A full disk took any commit that left less data than it found. Proving that took reads of what it replaced (`Savings`), validation of blind writes (`RoomClaim`), memory of lost races (`BusyObjects`) and an account of what it added to each node (`Loans`).

Three known issues remained, and each would have needed another mechanism.

## The rule

The leader logs that a shard must not grow (`SetGrowth`) while one of its replicas is full. A commit that deletes nothing is then refused, by its gateway before staging and again by the sequencer. The full replica applies all that commits, in its reserve.
Replicas begin to move two margins before that.

What a deleting commit also writes is not weighed. The full node measures its store, and declines such writes once that has grown by a margin (`DeletionBudget`). Races cannot be miscounted, since nothing is counted.

A disk that fills even so is *overfull*. Its shards grow without it if the others are a majority. So another program that fills one disk stops nobody.

| option | why not |
|---|---|
| A budget for all small writes | Ordinary traffic would use it up in seconds, and a typed deletion, which rewrites an index, would then be refused |
| A budget as a rate | It has no end, so it fills the room that clearing needs |
| An overfull disk stops growth too | One runaway log file would stop the database |
| A failed replica discards its copy, and copies anew | It may be one of two that hold an acknowledged write above the floor, and it cannot tell when the shard would fit |
| A failed replica just waits for room | A node that was away while the data outgrew it would stay full after everything had been deleted |

These were rejected by reasoning, and not built.

## What is left of starving

A decision names what it deletes, so a replica with no room applies deletions straight from the feed. A copy on a full disk makes one pass that takes only deletions. That replaces `Shrinkage`, its reads of the store and its pass every second.
`UseReserve` is gone too: the same command says when a shard has no majority without its failed replicas.

A failed replica still says so in its report, serves the past from when it was whole, and counts for deletions. We first removed the last of these. Then one failed and one dead node of three stopped deletions, which `FailedReplicasTest` showed.

## Wrong guesses

- **That a node is full before it falls behind.** On real nodes with a limit of 64 MiB, the small one declined a commit of 2 MB while it still had a little room, so it failed, and was judged full only 5 s later.
  Now its backlog counts against its room in what it reports, it reports at once, and it fetches a backlog of up to a margin into its reserve.
- **That a replica could fetch into its reserve until the disk is overfull.** New checkpoints count as clearable until a merge has looked at them, and the history doubles them for a while. A node reached 88 to 97 MB of its 67.
  Judging by the folder's whole size did not help. Now a copy takes no value on a full disk, and a backlog of over a margin makes the replica fail at once.
- **That an early move could not be undone.** Balancing by count sent replicas back to the nearly full node for ever (seed 20134). It now leaves a node twice the room that it had while nearly full.

## On real file systems

Small disks were in-memory file systems of 300 MiB. Four writers made commits of 1 MB until they were refused, or had made 700. In the first two runs another program then took the last byte.
Three quarters of the objects were deleted, each commit also rewriting a parent of 20 KB, and the rest were compared. One run each, on crowded cores.

| small disks | written | least free when writing ended | the deletions took | 20 MB more took | healthy after those |
|---|---|---|---|---|---|
| 3 of 3 | 199 MB | 28 MiB | 1.4 s | 3.7 s | at once |
| 1 of 3 | 210 MB | 21 MiB | 2.6 s | 0.7 s | 6 s |
| 2 of 5 | 703 MB, and no call failed | 38 MiB | 8.4 s | 0.4 s | 4 s |

A node that had just left its reserve still declined a large commit until its next periodic checkpoint, since the deletions were not stored yet. A declined commit now starts a checkpoint.

## What it costs

- One full node makes its shards read-only but for deletions, where no other node has room.
- A disk of tens of MB has a margin of one or two large commits. Fast writers can outrun that, and the node then fails instead of stopping growth.
- A failed replica reaches the deletions only after its peers' next checkpoint, which can take 30 s.
- A commit that only makes objects smaller is refused, and such commits do not free a failed node.
- Commits that delete something and add more can use up the budget. Then only plain deletions pass on that node, until they have made room.

## Tests that were replaced

| old test | now |
|---|---|
| `FullDiskGuardsTest.aCommitPassesIfItLeavesLessThanItFoundOnAnyShard`, `emptyObjectsAndIdleDeletionsFreeNothing`, `whatIsReplacedIsCountedOnceOverSeveralReads`, `anOverwriteThatGrowsItsObjectIsCountedIfItsBytesAreNeeded` | `onlyCommitsThatDeletePass`, `growthThatWasStagedBeforeTheDiskFilledIsRefused`, `oneFullReplicaStopsOnlyItsOwnShardsUntilItHasRoom` |
| Its eleven tests of weighing overwrites, from `twoOverwritesDoNotBothCountTheBytesOfOneObject` to `overwritesAreWeighedManyAtATimeAgainAfterALargeOne` | `racingOverwritesBesideDeletionsBothCommit`. Nothing is weighed, so the rest has no subject |
| `fullNodesTakeOnlyTheirMarginFromCommitsThatDeleteElsewhere` | `whatDeletionsAlsoWriteHasABudgetThatPlainDeletionsRestore` |
| `itPassesWithOneNodeFullAndAnotherDown` | `deletionsPassWithOneNodeFullAndAnotherDown`, also for an overfull one |
| `aStarvedReplicaHandsOnADeletionThatItHasYetToApply` | `aFailedReplicaHandsOnADeletionThatItHasYetToApply`, `aFailedReplicaIsLeftBehindUntilItsShardNeedsIt`, `anOverfullReplicaAppliesADeletionThatItWasNotSent` |
| `shrinkingWaitsForTheStoreButDeletingDoesNot` | `writesBesideDeletionsWaitForTheStoreButDeletionsDoNot`: each write has a deletion beside it |
| `StarvedReplicasTest`, and the starved cases of `ReliefTest`, `FullNodesMoveTest`, `LoggedWritesTest` and `SalvageTest` | `FailedReplicasTest` and the same classes, with the same assertions. The disk is overfull at once (`failWhenFull`). In `ReliefTest` a full leaver no longer starves, so that is not waited for, and a full replica that cannot move must fail before writes pass |
| `MakingRoomTest`: a deletion beside a larger write is refused | The larger write alone is refused |
| `UnequalDisksTest.aFullNodeKeepsItsLimitAndResumesOnceObjectsAreDeleted` | `aNodeThatReturnsToMoreThanItHoldsResumesOnceObjectsAreDeleted`. It deletes the half that used to shrink |
| `UnequalDisksTest.deletionsPassWhileOneNodeIsFullAndAnotherIsDown` | The same, with the disk filled by another file |
| The known issue `StarvedNodePassesItsLimit` | `UnequalDisksTest.aFullNodeStopsGrowthAndKeepsItsLimitThoughAPeerDies` |
| The known issues `RacingOverwritesUseUpTheMargin` and `DeletionThatAddsElsewhere` | `UnequalDisksTest.deletionsThatAddToAFullNodePassThoughOverwritesRaceThere`. The second ended by a change of the promise: additions past the budget are still refused |
| The simulation's drill of small disks: no write is refused | None is refused until a disk is full, and then only as out of disk space. In two drills of five the small nodes are away while the data grows, and then none is refused at all |
| The torture's `small-disks`: callers see no error | While a disk is seen to be full, a commit that deletes nothing may be refused as out of disk space. Loading ends after two such refusals in a row |

## An independent model review

**The fault checks excused too much.** The torture recorded an outage from the first cargo until the cluster was whole. That excused any error, and relaxed the checks of leases and times. Now only the refusal above is excused, and only the time in which a disk was full is taken off a pause.
The drill took any failure for a refusal. The other replacements are as strict as the new rule allows. One case had been lost: a failed replica that misses overwrites. `FailedReplicasTest` has it again, with restarts, changes of leader, a baseline, and the failed replica as the last one that is up and has some commits. It passed with 40 seeds, of which three are kept.

**A full cluster refused `discardCopy`, `dropIndex`, and so the removal of an import with tables.** Each began with a commit that only marked the thing as going. So the copy that had filled the disks could not be removed, and nothing else leads to its objects.
Those steps now delete an empty object of their own (`Dropper.countAsDeletion`). Deleting a real leaf instead would not do for an index of one node, which has two such steps. `FullDiskTest` in `objects` also covers deleting a member, a session's save, undoing a creation, `dropTable` and dropping a baseline, which all passed before.

Read, with nothing found: `applyOnlyDeletions` and `onRange` across restarts, what a copy answers to a peer's repair, the results that replicas send straight to the leader, and `growthOf` under a new leader.

Not run:

- A folder of 0.4.0 that was starved when it was upgraded. Starving was never stored, so it should open as an ordinary copy.

## The budget on a large store

It counts stored bytes, waste included, and a file is rewritten only if 2% of it is waste. A table's member cannot be deleted without rewriting a leaf.
We tried a store of 400 MB by itself, on a disk that was said to be full, with evenly spread deletions that each rewrote one object of the same size. It grew by 0.25%, and then by 0.5%, before the first file was rewritten.
The budget is 1 GiB at most, so from 100 or 200 GB up it would be spent first. That size was not run. It has been [fixed since](../bugs/thin-waste-used-up-the-budget.md).

Leaving waste out of the budget would let the disk really fill. Rewriting files with any waste would copy some 1,000 bytes for each that it frees, and the history gives way only once that clearing has ended.

## A disk that another program fills

The torture run's `full-disk` on one node stopped writes (seed 564151). We had thought that another program always takes a disk far past full. But a file as large as the limit leaves a node over it only by its own data and log, which were under three margins.
A runaway log file likewise spends its last 1.5 GiB among the merely full. So the node stopped its shards, as if it had been outgrown.

The node now keeps the peak of its capacity plus its data (`LostCapacity`). If that sum has fallen by three margins, others took more of the room than the data did, and a full disk counts as overfull.

| option, rejected by reasoning | why not |
|---|---|
| Overfull if others have any part of the disk | A shared disk would never stop growth in good order |
| Overfull if it filled within some seconds | A log file may take hours, and a bulk load seconds |
| The peak of the capacity alone | A file from last year would be blamed for this year's data |

`torture --seconds 30 --nodes 3 --seed 5 --faults full-disk` had 51 errors that no fault excused and a pause of 5.2 s. Afterwards it had none, and 0.5 s. The peak is not stored, so a restart forgets whose fault it was.
