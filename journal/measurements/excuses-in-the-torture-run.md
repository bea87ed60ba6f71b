# The torture run excused too much beside full disks

**Found by** a model review of the code.

| excuse | now | planted fault, in `CheckerTest` |
|---|---|---|
| "Out of disk space" passed on any shard while a small disk was full | The shard must have had a replica on a small disk, and a recorded commit must write to such a shard | `aFullDiskExcusesNoRefusalByAShardWithRoom` |
| The whole time without room was taken off every client's pause | Only if that client wrote to such a shard, or was refused by one | `aFullDiskShortensNoPauseOfAClientThatWritesElsewhere` |
| Any fault that may fail calls excused undated commits, even full disks | Only a split, the loss of all nodes, or two overlapping faults of which neither is `full-disk` or a client's | `fullDisksAndOneLostNodeExcuseNoUndatedCommit` |
| A read could stall unseen while a disk was full | Its time counts as a pause | `aFullDiskHidesNoReadThatStalls` |
| The loader took any shard's "out of disk space" | It is an incident unless the shard has had a replica on a small disk | None |

One real run of `small-disks` on four nodes passes (seed 5801). With the last two rows, seed 811 passes on three nodes: one disk was full, 48 calls were refused, and the longest pause was 518 ms. None was made with `full-disk` or overlapping faults.

**Cost.** Recordings have format 7, which names the shards. Those of format 6 are still read, but their full disks excuse nothing.

**Left** at that time, and [since narrowed](seventeen-excuses.md). The span still runs from the first full look until all small disks have room. A pause is reported, but no length of it fails the run. The loader ignores its other errors, and stops after two refusals.
