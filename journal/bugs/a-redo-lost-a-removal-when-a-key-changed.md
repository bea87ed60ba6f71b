# A redo lost a removal when a key changed

An independent model tester showed what the journal knew by reading. An edit made a hanger under the pipe's tag, and the next took it off the list. A colleague changed the tag. After the redo the hanger was saved, with no error. A key that was an array in an `Optional` did the same.

**Cause.** The new key gave a new id, and the later edit compared with the old one. Our wrong guess was that this "stays with the program", since a comparison leaves no trace. The comparison leaves none, but the removal does: the later edit's *last* run recorded it.

**Fix.** `ChangedKeys` looks at a redo in which an edit gives up a key and uses a new one. If a later edit had changed or removed the object that is given up, and its new run does that to none of the new objects, the redo is refused and the edits are kept.
Removing means deleting, or taking out of a value, a set, an index or a root. `CreationKeys` also looks inside an `Optional` and a `Map.Entry`.

**Turned down.**
- Refusing each redo that changes a key. A route that moves from frames 1 and 2 to 2 and 3 could never be redone.
- Refusing whatever the new run does. That was the first version, and it refused an edit that clears the whole list.

**Cost.** A redo is also refused if the new key does mean another object. The library cannot tell: both programs make the same calls.

**Still with the program.** A `Ref` that is only compared after such a redo, or only counted, names an object that is gone. The display shows that.

**Tests.** `RedoIdsTest`. The oracle of `RedoModelTest` says exactly which redos must be refused, so it has learnt this rule. It accepts no further result.
