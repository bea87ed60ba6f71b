# addIndex ran out of heap

**Found by:** An independent model tester. 4,000 members with 1,000 keys each exhausted 384 MB.

**Cause:** The builder collected the entries of 4,096 members before it looked at its bound, which also ignored the lengths of keys.

**Fix:** It counts bytes after each member.

**Cost:** One member's keys must still fit the heap.

**Test:** `IndexBuildHeapTest`, which failed without the fix.
