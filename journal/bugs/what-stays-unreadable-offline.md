# Two ways in which what was read stays unreadable offline

Both were known issues of 0.5.0, and the first is still open. Each is a refusal, and no wrong answer.

## A change whose value has not come

A colleague changes a mesh at commit 10, the laptop commits at 11, and the link is cut before the mesh arrives: `CutOffBeforeChangesArrive`.
No moment has both the old mesh and the laptop's commit, so a view must refuse one of them. These options were reasoned about, and none was built.

| option | why not |
|---|---|
| The commit returns only once the mesh has come | It would pass the test, which cuts the link after the return. A user whose link breaks at the same second loses the same mesh, and every commit on a slow link waits for colleagues' downloads |
| The commit is sent only once the cache is whole | A change between that check and the commit has the same effect, and busy colleagues starve the laptop |
| Show the old mesh | It mixes two commits |

A cache file is saved with such gaps too. In 1 of 10 kills of a laptop that committed without pause beside a busy colleague, the next run had all 9,944 objects that it had made, but refused one that the colleague kept changing.
That laptop had four writers, and [it is fixed](another-threads-commit-left-a-gap-in-a-save.md).

## An index that outgrows its share

Nodes to which colleagues' splits have moved keys were fetched up to an eighth of the cache.

**Tried:** letting them take all free room. The tester's program then passed, and so did every test in `IndexOfflineTest`.
But a growing index now filled the cache with nodes that nobody had read, and the next read pushed out parts that had been read and would have fitted.
`aGrowingIndexPushesOutNothingThatWasRead` now goes on to such a read, and failed. The change was undone.

**Fixed** by also evicting them first. Pages that came only for nodes beyond the eighth go before any other, the newest first, unless the program has read them.
The cache file lists them, or after a restart they would count as read.

**Cost:** beside a growing index, a laptop may download until its cache is full, and decoded values give way. Nodes that exceed the free room are still not fetched: the cache has overflowed.

**Test:** `IndexOfflineTest.newNodesMayTakeAllFreeRoomAndGiveItBackFirst`.
