# A redo keeps an id only for a key

This holds. It replaces [ids by position](../ids-through-a-redo.md) and [the choice among rules that guess](../no-rule-for-ids-suits-every-body.md).

## The problem

A redo runs an edit's body again, and the body creates objects again. The program and its later edits hold references from the first run. 0.6.0 matched old objects to new ones by position, value, referrers and parallel lists, in 980 lines.
It could hand an id to another object. It could also give a new id, after which a later edit's comparison with the old one just failed: a hanger that the user had taken off a list was saved.
In a model's study, 260 of 2,000 random programs that seek such trouble saved something wrong.

## The rule

`tx.keyed(key).create(...)` gives the same key the same id. Any other object is made anew, and the redo is refused if a later edit depends on the edit that made it.

| Option | Wrong | Refused |
|---|---|---|
| 0.6.0's matching | 260 of 2,000 | 80 |
| Always new ids, and refuse their use | 49,446 of 200,000 in a model, since a comparison is no use that can be seen | |
| Keep the id of a lone unchanged object | 8,486 of 200,000 in a model | |
| This rule's prototype, without keys | 0 of 2,000 | 1,382 |
| The same, with keys | 0 of 2,000 | 128 |

Those are the study's numbers. `RedoModelTest` now runs such programs in memory, in files and in alternatives, and its oracle also says exactly which redos must be refused.
With keys, that is only a change to an object that the new run no longer makes.

## What the prototype lacked

These were found by reading it, and each has a test in `RedoIdsTest` or `RedoModelTest`.

- **It looked only at the later edit's new run.** `find(held).ifPresent(delete)` finds nothing there, so it depends on nothing, and the removal is lost. Both runs count now. The new one is needed too: the creator may put its object on a list only in the redo.
- **It forgot a key that one run left out.** A second redo then gave that key a new id. An edit now remembers the keys of all its runs, and the id comes back from the set of abandoned ones.
- **It scoped keys by type.** A key whose object changes from one record of a sealed type to another got a new id, and comparisons failed silently again. A key is now unique within its edit. Keys nest, so that a method can key its own objects whatever its caller does.
- **Its keyed transaction had a lock of its own,** and a failed change of an index through it did not stop the edit.
- **Indexes, sets, sums, tables and bytes had no keys.** A table is several objects. Only its definition takes the key, so the table keeps its id even if it gains an index.
- **It refused to remove a vanished object from a set.** With keys that is known to be harmless.

An independent model tester then found two more.

- **A mutable key** that was changed after its use gave its id to another object. An edit now notes its keys' hash codes, and it or its redo is refused if they change.
- **A removal after the redo,** by a reference without a key, did nothing. The session now refuses that for a set. For a list it cannot: see below.

## Not chosen

- **Refuse only if the later edit read a value that holds a new id.** An id can hide in bytes or a number, so that is a guess again.
- **Refuse every redo of an edit without keys.** It would also cover a reference that the program uses only after the redo. But such a reference throws when it is followed, and most programs that redo one edit would break.

## What stays with the program

A wrong key is believed. A reference without a key that is used only after the redo equals no other, so taking it off a list does nothing. 0.6.0 kept the id there if the object was unchanged, so this case has become worse, and `HeldIdsTest` expects it to fail. Only refusing every redo without keys would end it.

 A later edit that copies a held id into a number or a text, and does nothing else with the creator's work, shows no dependency.
