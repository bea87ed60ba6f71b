# An undo that no transaction can hold is made in parts

This holds, but [a record](what-a-commit-undoes.md) has replaced the parts' messages, and [two baselines](../bugs/a-stopped-undo-lost-its-history.md) keep a stopped undo's values. [Entries now return with their objects, and sums cannot be read meanwhile](../bugs/a-large-undo-shows-half-a-state.md). It replaces the refusal in [A large deletion cannot be undone](../bugs/undo-of-a-large-deletion.md).

It was taken out once, when [an independent model tester](../measurements/independent-test-of-large-undos.md) found two wrong results, and put back with these changes:

- The nodes of a deleted index were spread over the parts. Undoing only some of those parts left a live index with 2,095 of 5,000 entries. All its nodes now return in the last part, so a deleted index must fit one transaction.
- The last part put entries back for objects that a colleague had deleted midway. It now stops unless all returned objects still exist. Leaving those entries out would have finished the undo, but the nodes of a deleted index cannot be filtered.

**Problem.** A deletion carries no values, so one commit can delete 100,000 objects of 16 MiB. Its undo had to write them back in one transaction of 64 MiB, and so refused.
The earlier entry tried a larger transaction, which killed the nodes at 320 MB, and found that every atomic design changes the data folder, recovery and repair.

**Decision.** Give up atomicity only where the answer used to be a refusal. The client makes several ordinary commits, with no change of protocol or format. An undo that fits is still one commit.

1. Stream the commit's objects, and keep a digest, a size and the dependencies of each. The earlier commit is pinned, since the undo's own writes could push it out of the history.
2. Check everything: later changes, unique keys, declared references, claims, and a rehearsal of the roots, entries and sums in a transaction that is never committed.
3. Order the objects. One needs another if it takes back that one's unique key, refers to it, or is referred to by it and goes away. Objects that need each other form a group, which is never split.
4. Commit the groups in parts of 16 MiB, or a sixteenth of the heap. Each part compares its objects again, and passes the tables' usual upkeep. So a mistake in steps 2 or 3 can stop an undo, but cannot overwrite work or break a constraint.

## Options

| question | rejected | chosen |
|---|---|---|
| What records the progress? | The values: an object that has its earlier value is done. But a colleague who edits a returned object would then block the rest, and one who deletes it would see it come back. A journal object under a reserved root: backups, exports, copies and undo itself would each need a rule for it | The parts' messages in the log, with the ids that each wrote. The log is searched only if some object has been written since the commit |
| In which order? | By id, trying again what a constraint refuses. It finds an impossible cycle only after it has changed things, and a chain takes as many passes as it is long | Strongly connected components, worked out first |
| When do roots and entries change? | All in the last part. This was built first. A commit that replaced every drawing by one with the same tag, and entered it in an index, then made one group of everything: each original needs its replacement gone, and that needs the index changed | A root or an entry that leads to a created object changes in the part that deletes it. The rest change last |
| When do sums change? | With their objects. Nothing stored says which object an addition was for | Once, in the last part |

**A wrong guess.** Claims were first left to the commit that meets them. A test showed an undo stopping after five parts at a claim that had been there from the start, and a claim lasts for days. They are now checked first. Locks are brief, and still stop only their part.

**Tried at size,** once each, on four shared cores with the nodes in a test's process.

| deletion | heap of the undo | result |
|---|---|---|
| 80,000 members of 3 KB in one chain of declared references, with a unique key and a set | 128 MiB | Killed with SIGKILL after 21 parts and 16 s. A second run finished it in 28 s, at part 150, and the table passed its check |
| 20 objects of 16 MiB | 160 MiB | Undone in 20 parts |

**What is left.**

- A group must fit one transaction. No order of true values keeps `restrict()` on a cycle of over 64 MiB, so that is refused before anything changes. So are changes to roots, indexes and sets of over 64 MiB.
- Readers see the parts, and a sum disagrees with the objects until the last.
- Nothing pins the history between a crash and the next run.
- Any commit can imitate a part's message. The undo then leaves that commit's objects as they are.
- The earlier values are fetched up to four times. Only their sizes and keys are needed for the plan, but the protocol cannot ask for those.
- An undo of just under 64 MiB is one transaction, and needs the heap for that.

**Tests.** `LargeUndoTest` checks the state after every part of seeded, interrupted undos. `SmallHeapTest` undoes 200 MB in a heap of 64 MiB, and `UndoOfLargeDeletion` runs the command.
