# A second independent test of editing

A model tester that wrote none of the code read the editing sessions at `5d8a08e2`. It tried to break the fixes that followed [the first test](independent-test-of-editing.md), and tried what that test left out.
Its programs ran against nodes in processes of their own, through the public API apart from one call that opens a shard. They are not in the repository.

It found further ways to replace a colleague's change with no clash. All came from reading the code and writing a short program. Fail-overs and saves in doubt lost nothing.
It then ran its programs against [the fixes](../bugs/more-ways-past-a-display.md), at `2933a643`, and the Python one at `e41cf4a6`.

## Finds

| | Find | Kind | Seen fixed |
|---|---|---|---|
| 1 | A session file without edits forgot its displays at a restore, and even those made after it. No exception told the program to reopen it | Lost work | Yes |
| 2 | A redraw of one's own value counted as showing the colleague's, so `redo` passed over a clash that was not in its list | Lost work | Yes |
| 3 | A `put(ref, from, to)` hid a colleague's change from a later `modify` or deletion, if it was in `save(body)` or was redone for another object | Lost work | Yes |
| 4 | The same, if a copy of the file saved it | Lost work, rare | At `7c3249d5`. The first fix missed it |
| 5 | A cancelled or refused `resolve` did not count as a display | Lost work, rare | Yes |
| 6 | A session that had forgotten old displays let a plain `put` through | Lost work, rare | Yes |
| 7 | After a discarded merge, `merge` took a colleague's revert for no change | Lost work, contrived | Yes |
| 8 | `merge` ended, unasked, the clash of a later edit's nested read | Wrong answer, rare | Yes |
| 9 | With no certain base, `resolve` takes the same change by both sides once | Wrong answer, or docs | The manual says so |
| 10 | A key with an array inside got a new id at each redo, and a later removal did nothing | Lost work, or the program's fault | Refused |
| 11 | Python's `put(ref, old, new)` dropped a change to a list that the two share | Lost work, or the program's fault | Refused |
| 12 | An edit that compares with a moved `Ref` between the restore and the `Unverified` clash stays without effect | Not silent | The manual says so |
| 13 | After a restore, each plain `put` of an object that was shown before it clashes, with no colleague | Refusal | **No** |

Lesser things:

- The fix of 11 also refuses `replace(old, name=...)` if a colleague has changed a list, or if a list holds a NaN. It cannot see a change in place that equals a colleague's.
- A colleague's change that was merged in a copy of the file counts as accepted in the original too, whose `modify` then replaces it.
- Closing an alternative after a restore logs that it is still claimed, though a restored database has no claims.
- By reading only: Java's `put(ref, from, to)` has find 11 for a shared array, and a key may still hold an array in an `Optional`.

## What was run

| Program | Oracle | Cases | Wrong |
|---|---|---|---|
| Nine sessions of the three kinds on three nodes, which were killed 9 times and paused 99 times. Each edit appends a token, creates a keyed part, and adds to a set and a sum | Each saved token is there once, and no other. Sum, set and held `Ref`s agree | 12,746 saved edits. 120 saves in doubt, 23 of them settled by reopening the file. 30 edits in doubt | 0 |
| Random displays, writes, redos, merges, discards and saves. Writes set a field | A save replaces a colleague's value only if it was displayed, listed or asked about | 6,917 sessions | 3, finds 3 and 5 |
| The same, by small changes to the finds' programs | The same | 2,169 sessions before the fixes | 252, finds 2, 3, 5 and 7 |
| | | 3,197 after them | 0 |
| Three threads that display, edit and save in one session, after the fixes | No colleague's token is lost, and no display has one of the session's twice | 613 sessions, 2,987 saves | 0 |
| Merges, redos and resolves after the history had expired | By hand | 39 | 1, find 9 |
| Sessions through a restore, reopened or not | By hand | 70 before the fixes, and those and 27 more after them | Finds 1, 9 and 13 |
| A held `Ref` whose shard the backup lacks, after [its fix](../bugs/a-held-ref-outlived-its-id.md) | No save without the clash | 20 | 0, and find 12 |

The first test's random programs appended tokens, so a `modify` could never replace a colleague's value. Setting fields can, but unguided runs hit a find only once in 2,000 sessions. The 0 after the fixes says little about holes far from the known ones.

## History after a mass overwrite

One node had a share of 30 MB. One commit overwrote 60 MB with single bytes, and ten small commits a second followed for 150 s. Each row is one run.

| Objects | Later commits that left the history |
|---|---|
| 256 KiB, before [the fix](../bugs/a-mass-deletion-took-later-history-with-it.md) | 150 |
| 256 KiB | 1 |
| 4 KiB | 1 |
| 8,000 bytes, each beside 40 of 20 bytes, overwritten or deleted | 0, and the large commit stayed too |

The tester expected the last row to fail, since a block's objects are taken to be of equal size. But the history's charge is as much too low: on a store alone, deleting 32 MiB so was charged 0.9 MiB. The history may thus exceed its share. A later merge of those blocks was not tried.

## The changed test

`SessionModelTest` changed with the fixes, and is as strict. That a redraw shows only what the edit rests on makes it demand more clashes. That a refused `resolve` has shown its values is the manual's rule.

## Not tried

Rule 8. Rollbacks, imports and clients of 0.6.0. Offline edits, and a save in doubt through a restore. Random programs in Python, or with restores. Speed.
