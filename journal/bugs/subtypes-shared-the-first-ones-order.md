# Subtypes shared the first one's order

**Found by:** An independent model tester. Beside a subtype whose field was a `UUID`, the texts "a" and "A" of another were one unique key.

**Cause:** `FieldPath` followed only the first subtype with the name.

**Fix:** It follows them all, and refuses types that an index would read differently.

**Cost:** Such a declaration now throws, also for `int` beside `double`.

**Test:** `TableKeysTest.subtypesMustAgreeOnAnIndexedFieldsType`, which failed without the fix.
