# An imported number escaped its key

**Found by:** An independent model tester. A member with an imported 7.3 read as `7.3f`, was not found by that, and got a twin in a unique index.

**Cause:** Entries came from the stored number, and a query's key from the Java value.

**Fix:** An index records `float` or `double`, and rounds entries, keys and boxes to it.

**Cost:** As for [absent fields](absent-field-escaped-its-index.md). A program that widens an indexed `float` gets keys of that width until it calls `addIndex`. Removing an entry of such an index derives its key twice, once as 0.5.0 does.

**Test:** `TableKeysTest.aNumberIsIndexedAsItsFieldRoundsIt`, which failed without the fix.
