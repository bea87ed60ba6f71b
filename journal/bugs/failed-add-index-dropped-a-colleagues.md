# A failed addIndex dropped a colleague's index

**Found by:** An independent model tester. One call met a duplicate and stalled. A colleague mended it and finished the index, which the first then dropped.

**Cause:** The clean-up chose the index by its fields. So did a call that finished an earlier drop, and a failed copy chose its journal by name.

**Fix:** Each names what it means by id and state, and checks that in the transaction that withdraws it.

**Cost:** None. A colleague who is still building that index gets an exception, as before.

**Test:** `IndexBuildRaceTest`, for the two cases of indexes, which failed without the fix.
