# An undo took back a root or an entry that a colleague had set again

**Found by** the author of [the same fix for objects](a-revert-undid-an-equal-change.md), who left it open.

**How it showed.** A script added a part to a set. A colleague removed it, and later added it again. The undo of the script's commit took it out, and reported success.
`revert` refused that, unless a split had moved the key to another leaf.

**Cause.** An undo took the present value of a root or an entry for proof that nobody had changed it. A revert took the leaves that the author had written for the place of its keys.

**Fix.** One rule for objects, roots and entries, in `undo`, its parts and `revert`: a later change is in the way while it is in force and is no undo itself.
`LinkWalk` finds those changes. Whoever changes a key or moves its place writes the leaf that has the place afterwards. So nothing has happened to the key since that leaf's version, and the search starts again one commit earlier, from the top of the tree.
It needs no log, and works for a key that is absent. The log is read only to ask whether a change that it found is in force.

| option | why not |
|---|---|
| Forwards through the log, adding every node that a split wrote | With rising keys that follows the whole tail of the index, and it always reads the log |
| Forwards, and judging from a leaf's keys whether the place has moved | A leaf does not show its range. A split can leave its bytes alone, so an absent key at its edge is always in doubt |
| A commit number in each entry | A new format, and a removed key has no entry |

These were judged by reasoning.

**Two races closed on the way,** both found by reading. A transaction moves past a change of a bucket of roots if its own names have the same values, so an undo now reads the whole bucket. And a revert read the leaves only after its plan, so a change between the two was seen by value alone. It now reads them first.

**A hole in the first fix,** found by its author. Links were compared by `equals`, and an index compares by order. So work on the key 1.50 did not stop the undo of a removal of 1.5.

**Cost.** Nothing if the leaves and buckets are unwritten since the commit. Otherwise up to a call for each level of the tree and each version of the busiest leaf, shared by up to 512 leaves. Once that has taken as many calls as there are leaves, each is asked for up to 256 versions at a time, [if they are few](an-undo-filled-the-heap-with-old-leaves.md): an undo behind 600 writes of its leaf makes under 50 calls.
On a real node, once each: the undo of 100,000 entries, among which 300 commits had put 30,000 more, made 167 calls. One whose leaf had about 3,000 later versions, and two writers still at work, made 30.
An undo that used to work after an entry was put back by hand is refused until those writes are undone.

An independent model tester found the worst case: many leaves that are all busy. An undo of one key in each of 200 leaves, behind 3,000 commits of 20 other keys each, took 50 s at a round trip of 100 ms, where 0.7.0 takes 2 s.
Each version of those leaves has to be read. Their numbers now [come from the log](an-undo-of-a-busy-index-was-slow-from-afar.md), so that thousands share a call.

**What nobody can know.** Adding a member that is in the set, or setting a root to its present target, writes nothing. So it is in no undo's way.

**Left as it is.** The undo of a creation still deletes an index whose later entries have all gone, or a sum whose later additions cancel out. That takes no colleague's value away.

**Tests.** `LinkUndoTest` holds random undos against `UndoModel`, which says exactly which are made, and `RevertLinksTest` does so for reverts. `RevertTest.anUndoLeavesAnEntryThatAColleagueHasRemovedAndAddedAgain` and `aRevertSeesLaterWorkOnAKeyThatSplitsHaveMoved`, and `LargeUndoTest.laterWorkIsFoundBeforeAnythingChanges`.
`SessionPropertyTest`, `TablePropertyTest`, the audit and the simulation's oracle went by values alone. They now have the rule both ways: an undo over work in force is a fault, and so is a refusal without it.
No test forces the two races. On a real node, 1,200 undos raced a colleague who removed a root or a member and set it again. 770 were refused, and the rest committed first.
