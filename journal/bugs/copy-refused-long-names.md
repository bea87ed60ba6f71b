# copy refused long names

**Found by:** An independent model tester. Names of over 243 characters were refused, though a root may have 256.

**Cause:** The prefix of the journal's root counted towards the limit.

**Fix:** It no longer counts.

**Cost:** None.

**Test:** `CopyTest.aCopyMayHaveAsLongANameAsAnyRoot`, which failed without the fix.
