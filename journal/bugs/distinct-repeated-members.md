# distinct() repeated members

**Found by:** An independent model tester. A cable with three keys in a range was summed three times.

**Cause:** `EntryStream` claimed `DISTINCT`, so the JDK skipped the step.

**Fix:** It no longer claims that.

**Cost:** `distinct()` on an `Index` or a `RefSet` now keeps a set too.

**Test:** `TableMembersTest.distinctGivesAMemberWithManyKeysOnce`, which failed without the fix.
