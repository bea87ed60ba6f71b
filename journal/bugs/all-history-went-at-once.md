# A disk that ran short dropped all of its history at once

**Found by** an independent model tester, on disks of 2,000 MB. A run on six servers had shown it before: undo fell from 552 s to 2 s.

**How it showed.** When the free space reached the reserve, the history fell from 145 MB to 22 MB, and its reach from 98 s to 18 s.

**Cause.** History goes a span at a time, and spans were joined up to a quarter of the *share*, which is a fixed part of the device. A history with less room than that was one span.

**Fix.** A span is joined up to a quarter of the history *that there is* (`Retention.sizeSpans`). The same run now stays between 77 s and 93 s.

| size of a span | why not |
|---|---|
| A quarter of what the history has room for, as the tester proposed | The room can shrink after spans are joined, and a span cannot be split. `HistoryTest` has that case |
| An eighth or less | Each span costs the store a tier of runs |
| Drop a span's oldest files | They are read on top of its store snapshot, and there is none in between |

Three more ways to lose more than was needed were found by reading.

- One checkpoint could itself outgrow the room. The open span now ends at a quarter of the room, at most every five seconds.
- A span of deletions counted only its tiny file towards the room that was needed, and the store frees the rest only with its next merges. So later spans went too. It now counts in full, and `PendingRoom` remembers it for a minute, unless writes wait.
- A disk that another program had crammed dropped everything, though it stayed full. It now drops half a margin at a time, which is what the node needs to work.

**Cost.** A history of over 16 MiB has four to eight spans from the start. Before, it had them only once it neared its share or its days. So a young database has the store's extra tiers earlier, which [doubles the blocks of a busy page and halves the merging](../decisions/smooth-background-writes.md#what-the-spans-of-a-young-history-cost).
A drop may take a quarter of the history more than it needs, or 4 MiB of a smaller one.
Deletions from a store that is smaller than a quarter of the history's room are not weighed. If that room is then taken at a stroke, they count only as their files.

**Tests.** `HistoryTest`: `roomThatRunsOutLongBeforeTheShare…`, `oneCheckpointTakesNoMoreThanAPartOfTheRoom` and `aDiskThatIsFullWithoutTheHistory…`. `MassDeletionTest.deletionsThatMakeTheRoom…`. Each failed before.

**A changed test.** `batchesOfVersionsAreThoseOfTheModel…` asserts that its files were merged. Its 45 MB are now six spans, each too short for that. It joins them itself, and keeps its workload and assertions.
