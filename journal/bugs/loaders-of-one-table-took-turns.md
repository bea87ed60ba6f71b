# The loaders of one table took turns

**Found by** an independent model tester. Of 232 loaders' calls, over a hundred threw `OverloadedException`. With a table for each, none did. The workload `tool` failed so on 29 machines.

**Cause.** The list of members was one tree, ordered by the scrambled page. Each new page splits a leaf somewhere, and so writes its branch. In a young table all batches wrote the same few branches, and each took its turn alone.

**Fix.** A table of format 3 lists its members in 131 trees, by the block of 64 pages that a member lies in. A transaction that creates members takes its pages from blocks of its own. So a batch writes two or three trees, and the id still tells where the entry is.

| turned down | why |
|---|---|
| 131 trees by the key's hash, as for an index | The hash includes the slot, so every batch would write all trees. And `addIndex` of 0.7.0 reads only the first |
| Splitting the one tree ahead, which needs no new format | Batches of 160 pages would need some 100,000 empty leaves to keep apart |
| Spreading a list once it is contended, as a sum is | It would shut 0.7.0 out of a table in use, and the loaders would already be queued for the old root |
| Any tree that the writer likes | Each deletion would search all of them |

The tester's program, on four cores of a machine with a load of about 70. Single runs of 25 or 40 s, whose noise is a third.

| trees | members a second | the longest call | refused |
|---|---|---|---|
| 1 | 15,500 | 34 s | 147 |
| **131** | 29,000 to 52,000 | 23 to 32 s | 0 |
| 257 | 52,000 | 21 s | 0 |
| 521 | 53,000 to 56,000 | 18 to 20 s | 0 |
| A table for each loader | 67,000 to 86,000 | 10 to 11 s | 0 |

Every table pays for its trees, so they stay at 131. With 232 batches in flight most still lose one attempt, which repeats only the upkeep.

**Wrong guess.** A batch that has lost no longer hands the rest of its block to the next. That was to end most of those losses. It took them from 75% to 54% of the batches with 521 trees, and made no clear difference with 131.

**Two faults of the first version,** found by an independent model tester. It chose format 3 unless its own node was serving an older client, so a program of 0.7.0 could lose a table by luck. And it asked for the node's status, which a group may not, so no group could create a table. A group now gets format 2.

**Cost.**

- Releases before 0.8.0 refuse a table of format 3, and say that it needs a later release. So a new table gets it only once `oldest-client` is 0.8, **which is not the default.**
- `createTable` takes two more round trips, and 130 more objects on 9 pages. `all` merges 131 scans.
- A client that writes a table takes page numbers 64 at a time from the start.
- Three things had assumed few trees. A scan's lookahead gave empty trees their share of the leaves, an export bounded an alternative's query by tree, and four roots a page made `check` run out of heap in its test.

**Still open.** Tables of format 2, and so those of a cluster with default settings. And a table that has indexes while it is loaded. A batch has keys in all 131 trees of a key index, as rising tags need, and a box index has one tree. No choice of trees keeps such batches apart: the servers would have to merge entries. That was not tried.

**What failed for format 2.** With blocks alone, the tester's program carries 32,000 members a second, but 126 calls are still refused. They queued while the tree was small, for nodes that every batch then needed.
So [a queued batch looked again](a-queued-batch-looks-again.diff) after 3 and 9 s, and asked for the nodes that it needed by then. Two runs had 47 and 11 failures, at 20,000 and 25,000 a second, and three of those were now a `ConflictException`. It was not kept. Looking again until the timeout is the next thing to try.

**Tests.** `ManyLoadersTest`, in which about 47 of 64 loaders were refused. It passes in format 3. Its tests in format 2 and with an index are expected to fail. `TableFormatTest` has both kinds of list.
