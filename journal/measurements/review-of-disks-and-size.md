# A review of full disks, the work on size, and their checks

An independent model review of what came after `7906e282`. It found no lost data and no wrong answer.

## A bulk load was taken for another program

[`LostCapacity`](../decisions/no-growth.md#a-disk-that-another-program-fills) added the store, the history and the room. A table that the history shares by a hard link counted twice, so a load seemed to enlarge the disk.
When the history gave way, the capacity fell, and others were blamed. Under `disk_limit_bytes` the double count cancels out, and every test used that. The node's own log counted as another program's, too.

We loaded values of 100 KB into three nodes, one of them on a tmpfs of 800 MiB.

| | result |
|---|---|
| before | By 720 MB that node had failed and lacked writes. All 900 MB were taken, the last on two replicas |
| after, twice | Growth stopped at 676 MB, and the node lacked nothing |

The capacity now counts a shared table once, and the log and the reserve file as the node's own. `HistoryFolderTest` and `LostCapacityTest` cover the parts. The suite cannot fill a file system.
Our first version skipped each measurement during which the log changed size, and so was late in two runs of ten. It now skips only one whose result that would change.

Files that are still being written count as others', which matters only where one exceeds three margins. A file system that compresses was not tried.

**All disks filled in turn.** Another file filled one tmpfs of three, then two, then all, under a baseline. Writes passed with one, and were refused with two. A deletion passed with three.
After a kill of all nodes and the files' removal, writes resumed, and all 1,000 objects were right in the present and in the baseline. That held before and after the fix.

`torture --seconds 60 --nodes 3 --seed 5 --faults full-disk` lost no commit and was refused no write. It failed on three calls of one client that timed out after 4 s, one of them outside any fault. The machine had a load of about 120 on 32 cores. They were not traced. Seed 77, with one `small-disks`, had no violation.

## Is each check as strict?

| check | as `7906e282` | as 0.4.0 |
|---|---|---|
| `SimulatedHost` | Stricter | Yes. `onDisk` is the same text |
| `LogReadsBesideDeadNodeTest` | Stricter: it was gone | Any 64 replies passed, even refusals. **Tightened** to their contents. Questions that do wait are in `HistoryTest` |
| `HistoryTest`, a pin on a disk that cannot checkpoint | Stricter | No: the disk filled 5 s later than it had. **Tightened** by a case with the old timing. The node must stop asking, and lack nothing once it can checkpoint, though it is still full. Until then `history_fetching` may be above 0 |
| `HistoryTest`, the rest | Stricter | Yes, given that the horizon makes some calls too old that were unavailable. `oldest()` beside a dead keeper had lost its assertion. **Restored** |
| `ReliefTest` | Stricter | Yes, the failed leaver is back. A full replica must now fail before writes pass, as promised |
| `UnequalDisksTest` | The same | The same bound. Weaker in that shrinking objects no longer has to free a node. We tried that in the simulation, and it does not, [by design](../decisions/no-growth.md). Its test of moves still looks only at the end |
| `FailedReplicasTest` | The same | Yes. It has every line of `StarvedReplicasTest`, on disks that fail when full |
| The torture run's checks | The same | Weaker by two new promises: `small-disks` may refuse growth, and commits may be undated while clocks are wrong or in an outage. The first does not ask whether the refused shard is on the full node. `full-disk` has no such excuse |
| `BulkLoad` | No: it allowed an answer for each object, so one with 24 pages could come 24 times. **Tightened** to a page for each object. Seed 510022 passes so at its commit, and fails if answers do not count, so the old check was wrong | |

## Read, with nothing found

- `Timeline.search`: each probe stays within the bounds, so only the order of the probes changed.
- A follower's batch in parts: it is cut between pages, so all versions of an object are in one part. A withheld value makes the client read that commit by itself.
- `Template.possibleGaps`: every reference is written by `CborOutput.reference`, so the candidates include all gaps. Templates keep their bytes, so a resumed import sees no change. The restore did not change.
- `Generation`'s sort has the same order. Merges that make room are exempt from the limit, and a pin's fetch into the reserve from the smaller files.
- The split of `objects` (`f154aa17`) cannot lose an unknown field. We read every line that was not merely moved. Reading, the check of the owner, equality and writing keep their conditions. `Blob` left the built-in scalars, whose other users refused it anyway.

Not run: moves or refills on a real small file system, and resumed imports or restores.
