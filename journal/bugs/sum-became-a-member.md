# A sum became a member of a table

**Found by:** An independent model tester. A table of a sealed type with an empty fallback accepted a sum, which was then unreadable.

**Cause:** Fallbacks stood for every unknown type but an index's nodes.

**Fix:** They stand for none of the library's own types.

**Cost:** None.

**Test:** `TableMembersTest.aFallbackDoesNotMakeASumAMember`, which failed without the fix.
