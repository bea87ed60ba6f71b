# `addIndex` failed open transactions

**Found by:** An independent model tester. A `begin` that had queried a table got `ConflictException` when a colleague added or dropped any other of its indexes.

**Cause:** A query reads the table's definition, and the servers validate that as a whole.

**Fix:** As with roots that share a bucket, the transaction notes which part it used (`QueriedIndexes`), and moves past a change that leaves those indexes complete. Any other read of the definition, such as `has` or a refused query, still counts whole. The upkeep reads the definition anew at the commit, so it maintains an added index.

**Rejected, on paper:** validating only the index's roots. A `dropIndex` of 0.5.0 ends the upkeep before it touches them.

**Tests:** The three `anOpenTransaction...` in `TableMembersTest`, which failed without the fix.
