# Versions that nobody has seen

**Replaced in part.** [A plain put now goes by the first display, and `put(ref, from, to)` by its fields](what-a-write-was-made-from.md).

Four faults of 0.2.0 had one root: a number was taken for something that it was not. This continues [deferred-numbers.md](deferred-numbers.md)
and [claims-and-editing.md](claims-and-editing.md).

## A number that does not exist yet

Four clients added 1 to a counter by `write` and four by a session's `save`, each every 40 ms, beside four updates that read it for 5 ms.

| three nodes, 15 s | writes | saves | clashes | increments lost |
|---|---|---|---|---|
| 0.2.0 | 970 | 708 | 274 | 724 |
| now | 1,070 | 169 | 913 | 0 |

A deferred value has no number, and the cursor showed -1 for it. `Tx.version` knew that, and ran the body again. The save went round it, read the cursor's
field, and found -1 no later than the version that its edit had read. Each feature's tests passed, since none used the other.

| option | verdict |
|---|---|
| Have the save call `Tx.version` | Mends one caller, and leaves the trap for the next |
| Take any deferred value as a clash | True, but a `Clash` names the commit, and there is none to name yet |
| An object for each version, sealed into numbered and not | The cursor exists so that a cached read allocates nothing |
| **The cursor has no number for such a value, and asking for a version leaves the deferred values** | Chosen |

`Cursor.number()` throws for an unnumbered value. `Need.VERSION` always gets a numbered one. That need had also served `put`, which must keep running
on deferred values, so `put` now has `Need.READ`.

Going through every user of the number found two more faults. An attempt that lost to a deferred commit made up the number "newest + 1" for its
`ConflictException`. Such losses are now a set of ids. And `overwrite` noted -1 as the version read. Undo and indexes compare values, and locks, claims, watches and
the history see only numbered commits. The -1 that stood for a conflict in place of a commit's number is now an empty `OptionalLong`.

## The number of a commit that was never made

A transaction that wrote nothing returned its snapshot's number, which is somebody else's commit. An application's undo stack then undid a colleague's work.

| option | verdict |
|---|---|
| Log an empty commit | Every number is real. But a viewer's `begin` and `commit` would need the right to write, room on the disks and an fsync, and would fill the log |
| Return an `OptionalLong` | The honest type, and it breaks every program that keeps the number |
| Have `undo` check the author | The last commit may be one's own, and undoing that is as wrong |
| **Return 0, which `undo` already refuses** | Chosen. Commits are numbered from 1, and `version` already gives 0 for none. A program that gave the number to `asOf` must ask `newest()` |

## An edit computed from the display

The display shows 2, a colleague sets 100, and an edit puts 7. The edit read the present version, so nothing clashed. The guide had a caveat, which no dialog box obeys.

A session now keeps the version of each object whose value it last displayed. An edit's first write of an object rests on that version if it is the older, and
the ordinary check does the rest. `redo` is the user's consent, so it ignores the table.

- Exempting edits that read the object first was the first idea. A typed `put` always reads it, to keep unknown fields, so `put` and `modify` look the same.
- One snapshot number for the whole display is cheaper, but a tool redraws one panel at a time, and any redraw would vouch for all the others.
- Asking for `version` shows no value, so it does not count. Nor does a run that is thrown away.
- An unsaved value counts, or an object that was only ever shown edited would be unguarded after the save.

Displaying 100,000 cached objects went from 7.7 to 11.0 ms (best of 40, on a busy machine). The table takes at most 32 MiB. What it forgets counts as shown by the
first display, which can add clashes and never hides one.

## An unsaved leaf in a colleague's tree

The display laid an unsaved leaf over a tree in which a colleague had split or joined that leaf, and so repeated or missed keys. Buckets of roots did the same.

| option | verdict |
|---|---|
| Keep an index's edits as keys, and merge them into the present tree | The right end, since it also ends clashes between different keys. It is a redesign of edits, undo and indexes together |
| Check an unsaved node when the display visits it | Misses the worst case: a leaf that was joined to its neighbour is never visited, and the session's own key vanishes |
| Refuse an index while the session has any clash | One contested pipe would blank the parts list |
| **Refuse an index if a commit has replaced a node that the session wrote** | Chosen |

Every change of a node's key range writes that node. So if the two sides wrote different nodes, the mixed tree is right, and it is still shown.

At first `put` and `remove` were not refused, and an edit was checked only when its body had ended. The simulation then saw `remove` miss a key that the session had just put,
and a body handed repeated entries. Now every walk of the tree is checked, before it and again after it, since loading a node can advance the snapshot. Counting the unsaved nodes as read would also have
held the snapshot, but given the edit clashes on nodes that it never needed. `putAll` answers nothing, so it still passes. A `redo` that a colleague's commit overtakes starts again.
A display may also be overtaken by its own session's save on another thread. It then runs again.
