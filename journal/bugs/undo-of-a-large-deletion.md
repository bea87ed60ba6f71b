# A large deletion cannot be undone (K76)

Replaced by [an undo in parts](../decisions/an-undo-in-parts.md). The rest of this entry describes 0.6.0.

**Found by** an independent model tester. It is still open. No data is lost: `undo` refuses, and `asOf` reads the values.

**Cause.** An undo is one transaction, which carries the values and may write 64 MiB. A deletion carries none, so one commit can delete 100,000 objects of 16 MiB.

**Tried: lifting the limit.** With 1 GiB allowed in a transaction and a frame, a client of 4 GB undid deletions on three nodes with heaps of 512 MB.

| deleted | result |
|---|---|
| 80 MB, 160 MB | Undone |
| 320 MB | The undo committed, and within 8 s all three nodes had died of a full heap |

A commit is whole in memory at its gateway, in each replica's staging, and in the generation that it is applied to. A checkpoint holds all of a decision or none, and a repair gathers it whole.
So any limit that is safe follows the smallest heap, and still falls short of what can be deleted. The change was dropped.

**Worked through in the code, and not built.**

| design | why it fails |
|---|---|
| Several commits under a lock or claim | Those keep out writers only. Readers, backups and `asOf` see a part, and a client's crash leaves one. That breaks the promise that an undo is atomic |
| A write that names an old version, for the replicas to copy | The message is small, but applying it fills the generation as above. And the source is the history, which a full disk drops and a majority need not have. A decision that no replica can apply would stop its shard for good |
| Copying to hidden objects, and then committing stubs that point to them | Every reader of values must follow stubs, in caches, backups, exports and salvage, and something must collect the copies of an undo that died |
| Refusing such a deletion | It lowers a documented limit, and deleting is how a full disk is cleared |

**What a fix needs.** Writes that are staged as a file on a majority, which the decision adds to the store and the history without loading it, and a repair that copies such a file. That changes the data folder, recovery and repair together.

**Test.** `UndoOfLargeDeletion` is expected to fail.
