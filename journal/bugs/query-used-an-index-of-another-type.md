# A query used an index of another type

**Found by:** An independent model tester. Python's range of times was answered by an index of texts on the same field, with the wrong members.

**Cause:** The bridge's queries carried only paths.

**Fix:** They carry types and defaults. One without types is refused if indexes of several types have its paths.

**Cost:** Two optional arguments in the bridge. An index of 0.5.0 does not record whether it holds texts or numbers.

**Test:** `TableKeysTest.aQueryUsesOnlyAnIndexOfItsTypes`, which failed without the fix.
