# Which new object is the same after a redo

This no longer holds: [a redo keeps an id only for a key](keys-for-new-objects.md).

The rule chosen here has since been [replaced](../bugs/redo-handed-an-id-to-another-object.md).

**The problem.** Ids went by position. An edit copied the pipes `a` and `b`, a colleague replaced `a` by a later `c`, and after the redo the reference to the copy of `b` led to the copy of `c`.

**Values alone cannot tell.** A route that takes the next free tags goes from `(T1, g1), (T2, g2)` to `(T2, g1), (T3, g2)`, and should keep its ids.
A tagged copy goes from `(T1, a), (T2, b)` to `(T1, b), (T2, c)`, and should not. One field shifts in both. What differs is what the body looped over.

| option | why not |
|---|---|
| Keep an id only for an unchanged value, or the only object of its type | It is sound, but refuses the usual redo of a route |
| The most similar former object | The two cases above tie |
| A key that the tool gives each creation | The default would still be wrong |

**Chosen** (`Creations`, `NewIds`). A run notes each object that it reads and each entry that a stream gives, with the count of creations before it.
Several objects of a type go by position only if all those sources recur in the same places, and no object has a sibling's former value. More sources are allowed, as when a router meets one more obstacle.
The one entry that `findFirst` takes before the first creation is no source. Otherwise an id follows a value that was unique and is unchanged, and the rest get new ids, which fails the later edits that kept them.

**What it costs.** A route that loses an obstacle and also changes its pipes gets new ids. `SessionPropertyTest` had demanded the same ids after every redo.
It now demands them if the body was told the same or created one pipe, and that no id ever moves to another position.
A loop over plain values reads nothing, so a source in whose lists an element has moved counts as lost too. The old value comes from the history, and counts as shifted if that has expired.
An element that is replaced in its place is taken for the same one, edited.

**Why a lost source cannot be forgiven.** A route reads the obstacles `a`, `b` and `c`, and makes two legs. Another body reads the pipes `a`, `b` and `c`, and makes tagged copies of the first two.
When `a` goes, both read `b` and `c`, and both create two objects with new values. The library sees the same calls, yet the first should keep its ids, and in the second the copy of `b` would become that of `c`.
So the refusal stays, as a known issue (`RedoLosesASourceAndItsIds`). Only a key that the tool gives each creation could end it.

## A session's file that is overwritten in place

Each write now compares the length, the time and the last record's head with what the session left. If only the time differs, it reads the file and compares a checksum, so touching it does no harm.
Closing beside a replaced file used to drop the edits silently. It now writes them to `NAME.kept-1` and throws. An overwrite between that check and the end of the write is still not noticed if the file ends up with the expected length.

## The root that a blind write reads

A raw `overwrite` looks at the root `keelson.tables`, since its object may have joined a table after it was cached. That counted as a read of the body, so a change to any root in the same bucket ran an `update` again. It no longer does.
What is left in a database without tables is one fetch for each client, and one more id in such a commit's read set. To pay nothing, the sequencer would have to fail a blind write after a commit that makes its object a member,
as it does after a deletion. That needs a third kind of change in the log, the change log and the caches' answers, and was not built. Forbidding plain bytes to become typed does not close the race with the first table.
