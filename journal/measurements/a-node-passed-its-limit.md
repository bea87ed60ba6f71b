# A node passed its limit

`UnequalDisksTest.replicasLeaveFullNodesForThoseWithRoom` failed one whole run in five, with 94 MiB used of 64. It looks only once, at the end. A copy of it that listed each folder five times a second showed such peaks in four runs of five.

**Wrong guesses.** That replicas which had left were cleared late, or that moves overshot together. The data never passed the limit.

| cause | seen | fix |
|---|---|---|
| A fetch of history asked only whether any room was left, and then wrote a file of up to a quarter of a checkpoint. Four may run at once | Up to 33 MiB, into 10 MiB of room | Together they hold at most half of the room (`Fetch.fileBytes`) |
| That room was up to 250 ms old | | The history's new files count at once |
| A merge had to fit the file system, but not the limit | 20 to 26 MiB, for a moment | It takes at most half of what the limit leaves, plus a margin. Rewrites that make room are exempt, or a node past its limit could never return |

A small node fetches history whenever a replica has left and made room, and so also just as the last move ends and the test looks.

| | runs | greatest `disk_used_bytes`, MiB | greatest size of the files, MiB | at the test's look, whose bound is 80 |
|---|---|---|---|---|
| before | 5 | 78 to 120 | 76 to 103 | 64 to 84 |
| after | 6 | 72 to 76 | 67 to 70 | 51 to 65 |

The fixes were measured together there. Apart, `HistoryOnASmallDiskTest` fetched 20 MiB into 1 MiB of room before, and `ObjectStoreTest.mergingDeepTiersKeepsToTheFoldersLimit` doubled its store.

**Left as it is.** A table that the history shares by a hard link counts twice in `disk_used_bytes`. That is the gap between the two columns. It holds the room that the table will really take once it is merged.

**Why the class takes 110 to 150 s.** Its six cases run in turn, and each starts its own nodes. We timed the two longest, and found no single long wait. One writes 400 MB at 10 to 20 MB a second, since a disk so near its limit takes only a commit or two for each checkpoint. In the other, on starved cores, starting JVMs took 36 s of 82.
