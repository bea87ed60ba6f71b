# A prefetch stopped at a table

**Found by:** An independent model tester. After `prefetchReachable`, a table's members were unavailable offline.

**Cause:** `Links` gave no references for a table's own objects, as a copy needs it.

**Fix:** A prefetch follows a definition to its indexes and members. A member's mark fetches only the definition, so that one part does not bring its whole ship.

**Cost:** One more round trip where members are reached and their definition is not cached.

**Test:** `TableMembersTest.aPrefetchGoesFromATableToItsMembers`, which failed without the fix.
