# A default was stored though nobody set it

**Found by** a model review of the manual against that of 0.5.0. Two earlier fixes caused it, and the manual had been changed to fit them.

**How it showed.** A Python class gained `serial = field(default_factory=uuid4)`, and a write of another field stored a serial. In both languages, a changed or moved element and a renamed entry stored their defaults.
An older program could then no longer change the object.

**Cause.** Only values were compared. They cannot tell [Ann's own name from her factory's](a-python-field-equal-to-its-factory-was-lost.md), or [which element is replaced](stored-nested-field-moves-to-a-neighbour.md), so everything doubtful was stored.

**Fix.** The library recognises what it handed out.

- A factory's value is handed out as a copy that nobody else holds. That very value stays absent, also in a later transaction. An equal one of the program's own is stored, so Ann's loss does not come back.
- A nested record that lacked a field is known by identity wherever it moves, while the object has the value that it was read from. In Python it may also be changed in place.
- A rebuilt element may be any that left its collection. It lacks what all of those lack, unless more came than left.
- A changed record that equals one which left another place keeps that one's stored fields. Before, moving a record onto one that lacked a field dropped its stored default.

**What failed.** At first identity only added absences. When two equal elements changed places, the one with the field was paired by value with the other, and lost it. Identity now overrules the pairing.

**What cannot be known.**

| case | what happens | why |
|---|---|---|
| Rebuilt elements, if one that left has the field or the collection grows | Stored. This is still a known issue | `new Point(x + 1, old.z())` and `new Point(x + 1, 0)` are the same call. A refusal would stop a program that adds a field, appends a point and moves all points, which 0.5.0's manual allows |
| A new element with a constant default takes the place of one that lacks the field | Absent | It is the same write as changing that element. A record under a field has always behaved so |
| A factory gives a value that exists only once, such as `True`, 7 or an enum constant | Absent if this transaction read it, and otherwise stored | Identity says nothing |
| The program copies a value that its factory still gives, such as today's date | Stored | It looks like the program's own |

**Cost.** A read notes each nested record that lacks a field: about 190 bytes in Java, counted in the cache's budget. A write of such an object compares more records. Neither was timed. No format changed.
A serial from a factory differs in each transaction until a program stores one, as with `force=True`.

**Tests.** `test_unstored_fields.py`, five in `test_classes.py` that were expected to fail, `AbsentFieldsTest` and `typed-rules.txt`.
