# A redo keeps an id only for a key

This holds. It replaces [ids by position](ids-through-a-redo.md) and [the choice among rules that guess](../bugs/no-rule-for-ids-suits-every-body.md).

## The problem

A redo runs an edit's body again, and the body creates objects again. The program and its later edits hold references from the first run. 0.6.0 matched old objects to new ones by position, value, referrers and parallel lists, in 980 lines.
It could hand an id to another object. It could also give a new id, after which a later edit's comparison with the old one just failed: a hanger that the user had taken off a list was saved.
In a model's study, 260 of 2,000 random programs that seek such trouble saved something wrong.

## The rule

`tx.keyed(key).create(...)` gives the same key the same id. A redo is refused if an edit that it runs again has created an object without a key.
The check comes before the body runs, so that the body hands the program no other id. An edit that had only keyed objects is also refused if its new run creates one without a key.
The user can merge, or discard the edit and make it again. The library's own parts, such as index nodes, need no key.

## The first design: refuse only for later edits

It made objects without keys anew, and refused only if a later edit depended on their edit. [This diff](keys-for-new-objects-later-edits.diff) brings it back.

| Option | Wrong | Refused |
|---|---|---|
| 0.6.0's matching | 260 of 2,000 | 80 |
| Always new ids, and refuse their use | 49,446 of 200,000 in a model, since a comparison is no use that can be seen | |
| Keep the id of a lone unchanged object | 8,486 of 200,000 in a model | |
| The first design's prototype, without keys | 0 of 2,000 | 1,382 |
| The same, with keys | 0 of 2,000 | 128 |

Those are the study's numbers. Its programs used their references only before the redo, and so did our first oracle. Both found nothing wrong.

An independent model tester then held a `Ref` across an accepted redo, and took it off a list. It equalled nothing, so the hanger was saved, with no error. 0.6.0 had kept that id.
Our wrong guess was that a stale reference "throws when it is followed". A comparison follows nothing. Refusing such a removal from a set mended only the case that leaves a trace.

`RedoModelTest` now also uses the first run's references after each redo, in memory, in files and in alternatives. Its oracle says exactly which redos must be refused, and after a refusal it keeps its own values and checks the save.
The same 1,000 programs ran in memory on both designs, with the oracle judging only what was saved. They seek trouble, so these are not everyday rates.

| Design | Keys | Redone and right | Redo refused, and right | Wrong |
|---|---|---|---|---|
| Refuse only for later edits | No | 212 | 648 | **140** |
| Refuse any edit without keys | No | 0 | 1,000 | 0 |
| Either | Yes | 955 | 45 | 0 |

With keys, a refusal is only for a change to an object that the new run no longer makes.
The price is the 212: a program of 0.6.0 that creates objects in an edit and redoes it must now give keys. `Redo` no longer knows about creations at all.

## What the prototype lacked

These were found by reading it, and each has a test in `RedoIdsTest` or `RedoModelTest`.

- **It looked only at the later edit's new run.** `find(held).ifPresent(delete)` finds nothing there, so it depends on nothing, and the removal is lost. The first design counted both runs. Neither matters now.
- **It forgot a key that one run left out.** A second redo then gave that key a new id. An edit now remembers the keys of all its runs, and the id comes back from the set of abandoned ones.
- **It scoped keys by type.** A key whose object changes from one record of a sealed type to another got a new id, and comparisons failed silently again. A key is now unique within its edit. Keys nest, so that a method can key its own objects whatever its caller does.
- **Its keyed transaction had a lock of its own,** and a failed change of an index through it did not stop the edit.
- **Indexes, sets, sums, tables and bytes had no keys.** A table is several objects. Only its definition takes the key, so the table keeps its id even if it gains an index.
- **It refused to remove a vanished object from a set.** With keys that is known to be harmless.

The independent tester also found that **a mutable key,** changed after its use, gave its id to another object. An edit now notes its keys' hash codes, and it or its redo is refused if they change.

## Not chosen

- **Refuse only if the later edit read a value that holds a new id.** An id can hide in bytes or a number, so that is a guess again.
- **Refuse only if the `Ref` can have reached the program,** because the edit returned a value or the session was read since. That would keep more programs of 0.6.0 working, but it is a guess: `create` hands the `Ref` to the body, which can put it in any variable. No program provably never sees it.

## What stays with the program

A wrong key is believed. If a key is no longer used, its object is gone, and taking its `Ref` off a list or a set rightly does nothing. A key that changes with the data, such as a frame that moves, therefore names another object. If a later edit had changed or removed the old one, [the redo is refused](../bugs/a-redo-lost-a-removal-when-a-key-changed.md).
