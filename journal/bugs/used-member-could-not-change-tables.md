# A used member could not change tables

**Found by:** An independent model tester. `remove` and `add` in one transaction threw `DanglingReferenceException`.

**Cause:** A move counted as a departure.

**Fix:** A move checks no references, and copies the old table's list of using tables to the new one.

**Cost:** Deletions in the new table look into those tables too.

**Test:** `TableMembersTest.aUsedMemberChangesTablesAndStaysProtected`, which failed without the fix.
