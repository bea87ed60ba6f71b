# `keelson check` ran out of heap

**Found by** an independent model tester, on 2.3 million objects in 16,000 tables with a heap of 384 MB. It repeated with one index and ten members in each table.

**Cause.** An index has 131 trees. The check kept an object for each tree that it had scanned, and every definition with the ids of its trees.

**Fix.** It keeps only the ids of the tables and a number for each index. The rest comes through the cache, which is bounded.

**Cost.** A definition may be fetched twice.

**Test.** `IndexBuildHeapTest.moreTreesThanFitTheHeapAreChecked`.
