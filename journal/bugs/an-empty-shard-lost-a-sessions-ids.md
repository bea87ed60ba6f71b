# A shard that was empty in the backup cost a session its ids and its save

**Found by** an independent model tester. After a restore, a session with no clash left was refused with "on a page that was never handed out". Another kept its edits, but the program's `Ref`s led nowhere, and nothing could be redone.

**Cause.** There were two.
- An empty shard picks its first page at random, among 2³³. A restore leaps past each shard's pages, and had nothing to leap past there. So about half of the ids made since lay on pages that the restored database had not reached.
- A session moved only its *new* objects off such pages. A merge also writes the object that it is about, if only to delete it.

**Fix.** A restore starts such a shard past every possible first page, so all ids stay usable, and none can be given out again. That also works for old backups.
A shard that was opened after the backup cannot be covered, nor can an empty one in a rollback. There every object that the edits wrote or found gets another id (`SessionRebase`), and the edits lose their bodies only if one of those is new.

**Turned down.**
- Leaving the deletion out of the save. A merge that brings the object back would still need a refusal, and a second restore a third rule.
- Letting any writer's allocation skip to a page of its choice. One wrong id could use a shard's numbers up.
- Keeping the bodies when a new object moves. A body that removes the old id from a set, or compares with it, would do nothing, unnoticed.

**Cost.** Such a shard has half of its 2³⁴ page numbers left, as one with the highest random start has. A clash over a moved object has the new id.

## A second restore

A model review suspected that plain bytes, once accepted, were not asked about again when their objects moved once more. The user's answer is a read of the edit's seal, and it outlived the move whenever the seal stayed.
Every rebase now forgets all such answers, and marks the edits anew. The test showed another fault: a session in memory that made no edit between two restores of one backup took the second for an unrelated database. A rebase now notes the origin.

An independent model tester showed a sibling with taken ids. A merge of plain bytes was marked by a read of the seal too, and that read passed for the user's answer about the earlier edits. A mark no longer counts as an answer (`SessionCopiesTest.aMergeOfPlainBytesHidesNoEarlierEditThatNeedsChecking`).

**Left.** A new object on a shard that was opened after the backup gets another id, as `Database.edit` says. Only an admin can open that shard.

The user is now [told of the new id](a-held-ref-outlived-its-id.md).

**Tests.** `MemorySessionRestoreTest`.
