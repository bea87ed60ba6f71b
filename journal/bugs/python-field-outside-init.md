# A Python field with `init=False` was not stored

**Found by** an independent model tester.

**How it showed.** Stored notes read as an empty list, and a note that was added and committed was not stored.

**Cause.** The codec skipped every field that the constructor does not take.

**Fix.** Such a class raises `TypeError` at its first use, unless the field is marked `metadata={"stored": False}`.

**Rejected.** Storing the field, and setting it after construction. `dataclasses.replace` resets such a field, so the usual way to edit would have erased the notes. And a derived field would have read stale after another tool changed its source.

**Cost.** A program with a derived `init=False` field must add the mark.

**Test.** `test_classes.py`: `test_a_field_outside_the_constructor_is_refused_unless_marked`.
