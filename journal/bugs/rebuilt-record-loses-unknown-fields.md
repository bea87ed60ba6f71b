# A rebuilt nested record lost a newer tool's fields

**Replaced by [a nested record carries its own absent and unknown fields](../decisions/records-carry-their-own-gaps.md).**

**Found by** a model review of the manual and the journal.

**How it showed.** An older tool wrote `new Fitting(tag, 80, UnknownFields.NONE)` in place of a stored fitting, and its heat number was gone without an error. Python did the same.

**Cause.** Only the object's own unknown fields were checked, since removing a nested record is an ordinary edit.

**Fix.** For each record type, the stored and the written records are paired off: by their unknown fields, or if they have none, by their content. If a stored one with unknown fields is left, and a written one is left that lacks any of them, the write is refused. Nothing is copied. The code is `Carriers` and `_replacement.py`.

**Rejected on paper.** Counting the bare records misses a rebuild beside the removal of a bare one. Comparing field by field misses a record that is rebuilt while it moves to another field.

**Not covered.** A `Document`, or a program that speaks to the bridge itself, sees every field, and the bridge cannot tell its records from maps.

**Cost.** Exchanging such a record for a new one takes two `put`s, or `forcePut`. A Java write of an object with nested unknown fields decodes it twice more, which was not timed. Clients of 0.5.0 still drop the fields.

**Test.** `python/tests/typed-rules.txt` in both languages, `UnknownFieldsTest.noKindOfWriteLetsARebuiltNestedRecordOmitThem`, and `VersionsPropertyTest`, whose model predicted all 359 such refusals in 300 families.
