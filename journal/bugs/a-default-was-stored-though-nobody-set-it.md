# A default was stored though nobody set it

**Found by** a model review of the manual against that of 0.5.0. Two earlier fixes caused it, and the manual had been changed to fit them.

**How it showed.** A Python class gained `by = field(default_factory=getuser)`, and a write of another field stored the writer's name. In both languages, a changed or moved element and a renamed entry stored their defaults.
An older program could then no longer change the object.

**Cause.** Only values were compared. They cannot tell [Ann's own name from her factory's](a-python-field-equal-to-its-factory-was-lost.md), or [which element is replaced](stored-nested-field-moves-to-a-neighbour.md), so everything doubtful was stored.

**Fix.** The library recognises what it handed out.

- A factory's value is handed out as a copy that nobody else holds. That very value stays absent while the factory still gives it, also in a later transaction. An equal one of the program's own is stored, so Ann's loss does not come back.
- A nested record that lacked a field is known by identity wherever it moves, while the object has the value that it was read from. In Python it may also be changed in place.
- After a write, the transaction reads back the very values that it left unstored.
- A changed record that equals one which left another place keeps that one's stored fields. Before, moving a record onto one that lacked a field dropped its stored default.

**What failed.** At first identity only added absences. When two equal elements changed places, the one with the field was paired by value with the other, and lost it. Identity now overrules the pairing.

An independent model tester then broke the first commit in three ways, each of which lost data.

| guess | loss | now |
|---|---|---|
| A rebuilt element lacks what all that left its collection lack | A new element lost the value that it was given | Deleted |
| Where identity cannot tell, a value equal to the factory's is the factory's | The program's own enum constant was not stored | Deleted |
| A reread gets factories' values by the number of the call | After a put they shifted to other elements, and the wrong one was removed | Each put numbers them anew |
| A `uuid4` that is passed on stays absent too | The serial that `modify` returned was never read again, where 0.5.0 had stored it | Stored in the object's own fields, since it differs from the factory's next. Doing that at every depth made untouched elements store serials |

**Later: rebuilt elements.** A rebuilt element that passes on its `UnknownFields` says which stored one it is, so that is no guess. A read gives each nested record that lacks a field an instance of its own, even an empty one.
It counts last, for a written and a stored record that nothing else has paired, and only if one record alone passes it on. So a changed copy beside its source, or two copies, are new and store everything.
An independent model tester changed two records as they swapped fields, and the one with a stored default took over the other's absence. A record whose `UnknownFields` have gone elsewhere now passes no absence to the one in its place.
The other record still stores its default, since it replaces a stored field.
That was half of it. Another such tester lost a stored default by moving one rebuilt record over one that lacked the field, and by a merge, which knew only the colleague's value.
The rule is now that a stored default is never dropped: a record that does not say where it was read stores each default that a changed or removed record of its type had stored, or in a merge, any of the session's.
One that was read from the session's value lacks only what both sides lack. Tracing the `UnknownFields` of every record was turned down: it costs each read, and does nothing for types without them.
The price is a needless default in an object where some records store it and others do not, and for a record that a merged edit has moved. `AbsentFieldsTest` has both as expected failures.
Tests: `aStoredDefaultStaysWhenItsRebuiltRecordReplacesOneWithout` and its Python twin, `aMergeDropsNoDefaultThatEitherSideStores`, `aMergeKeepsADefaultThatOnlyTheSessionStores`.
Handing out a marked copy of each constant default was turned down on paper: it fails for flags, enums and small numbers, and breaks a `__post_init__` that tests its placeholder with `is`.

**Still open, and why no rule can close it.** In each row, two programs give the library values that nothing tells apart. One wants the field absent, and the other has set it.

| nobody set it | somebody did | why they are alike |
|---|---|---|
| `[Flange(8)]` in place of `[Flange(4)]` | `[Flange(8, "A")]`, a new element whose grade is the default | The constructor has filled the field in before the library sees it |
| `new Point(x + 1, old.z())`, without `UnknownFields` | `new Point(x + 1, 0)` | They are the same call |
| `replace(old, n=2)`, where a factory gave `True` | `replace(old, n=2, mark=True)` | There is only one `True`. The next reader's factory may give `False` |
| A copy of what a factory gave | The program's own equal value | Neither is the instance that was handed out |

Leaving the field out loses the second program's value for every reader with another default, and the table above shows that this happened. Storing it loses nothing that anybody set.
A refusal would stop a program that adds a field and then moves its points, which 0.5.0's manual allows.

**Cost.** A read notes each nested record that lacks a field: about 190 bytes in Java, counted in the cache's budget. A write of such an object compares more records. Neither was timed. No format changed.
In Java, such a record's empty `UnknownFields` equals `NONE`, but is no longer that instance.

**Tests.** `test_unstored_fields.py`, `AbsentFieldsTest` and `typed-rules.txt`.
