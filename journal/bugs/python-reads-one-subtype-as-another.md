# Python read one subtype as another

**Found by** an independent model tester. A newer program had made a field a sealed interface. An older Python class `Round` read a stored `Square`, and with `UnknownFields` changed it too.

**Cause.** `RecordCodec.decode` took `@type` for any unknown field.

**Fix.** A record whose `@type` names another class is not read, as in Java's `StoredFields.skipKind`.

**Cost.** One look-up for each record.

**Test.** `test_classes.py`, `test_a_plain_class_does_not_read_another_subtype`.
