# What a commit undoes is recorded, and checked against the values

**This holds.** It replaces the sums' notes of [a second undo took from a sum](../bugs/a-second-undo-took-from-a-sum.md) as the judge of a second undo,
the parts' messages of [an undo in parts](an-undo-in-parts.md), and the comparison of values in [revert by field](revert-by-field.md).

**Problem.** Three guesses answered "is this commit in force?": a pattern for messages, a list of 1,000 notes in each sum, and whether a value was still the commit's.
Independent model testers broke each in plain use, with eleven programs. A repeated revert destroyed a colleague's work, and a sum went from 300 to -999,700.

**Decision.** A commit's record in the log has `Undoes`: a kind (undo, part, last part or revert) and the exact commits. `InForce` replays those: a commit is out of force once it is taken back,
and in force again once that is undone. `undo`, `revert`, the parts of an undo and the return of an alternative all ask it.

A node cannot check the record, since it knows no types, and a client can send anything. So `UndoEvidence` checks it: the commit and those that it names must together leave each object, root, entry and sum as they found it.
A record that fails is an ordinary commit. Only the records that bear on the question are checked.

## Options

These were judged by reasoning. Only the chosen ones were built.

| question | rejected | chosen |
|---|---|---|
| Where is the fact? | In an object under a reserved root: a group cannot write that, all undos would contend for it, and backups and exports would need a rule. In the sum, without a bound: it says nothing of commits without a sum | The log. It has every commit after one that can be undone. A restore or a take-over loses a record exactly when it loses the commit |
| Who is believed? | Anybody outside a group: the firm's own script could still hide. Nobody, by reverting each claimed undo along with its commits: a revert over a wider span cannot be split, and following it both ways lets a writer have a colleague's commit reverted | The values |
| Direct targets, or all that a commit flips? | All: that is more to forge and to check | Direct targets. The reader follows them back |
| Undos by 0.7.0, and a cluster that is not upgraded | Refusing to undo until the upgrade is finished | Only a record without `Undoes` has its message read, and the same check applies. A revert that leaves commits out cannot be told by its message, so it sets `needsUndoes`, which an older cluster refuses |
| Two undos at once | A rule in the sequencer | Each writes the root of the sum, and reads the log after reading that root. So one conflicts, and then finds the other |
| 0.7.0's `undo` after ours | Writing no notes: it would take the addition out again | The notes are still written, and a full list stays full. This release skips the log where they show no undo. Otherwise it reads them only as a last check, where a group cannot see a revert's message or the history has dropped the log of an undo in parts |

**A revert by field** cannot be checked byte for byte. It may leave an object otherwise if it or a colleague wrote that, and the next revert goes through such an object again.
That works because a revert computes what each field would hold if only the writes that stand had been made. So damage that calls itself a revert is reverted too.

**Conflicts.** Any later write of a field that is in force is one. Nothing says how much of an addition was for which field, so a commit that has a conflict and added to a sum stays whole.
The same goes for one whose object is still referred to. Keeping only that object would hide it from its sets, and the record could not name half a commit.

## What failed

- The first check took an alternative's return for a forgery, since the undo rewrites its objects. Two existing tests showed it. After that, a temporary assertion checked that every undo in the property tests is confirmed.
- At first a later write of the very same bytes stood in an undo's way. Such a write has no undo, so the refusal was final. It is a conflict only for `revert`, which can keep it.
- The first last check by notes believed those that an import had brought. It now compares with the sum as of the commit.

## What it costs

- Each commit's record is a byte longer, and a revert's lists its commits.
- An undo reads the log from its commit on, 4,096 commits a call, if one of its objects has been written since, if [its sum's notes cannot tell](../bugs/an-undo-of-an-addition-read-the-whole-log.md), or if it changed neither an ordinary object nor a sum. Otherwise it reads none.
- A revert reads the log of its span twice, every later version of its objects, and, if it deletes anything, each object that has been written since the span began.
- An undo that names a commit which has left the history cannot be checked. If it wrote the same things as a commit that is asked about, the answer is `SnapshotTooOldException`.
- An undo believes objects that are unwritten since its commit. So a revert [writes one of them again](../bugs/an-undo-took-back-a-reverted-commit.md) if their values all stay.
- Both [follow each root and entry](../bugs/an-undo-took-back-an-entry-that-was-set-again.md) back through the versions of its leaf.

Only [a stack of undos](../bugs/a-stack-of-undos-got-slower-with-each.md) and a long log were timed, roughly: an undo behind 180,000 commits took 0.9 s. `RevertModelTest` reverts 2,250 additions to one sum twice, and undoes that.
