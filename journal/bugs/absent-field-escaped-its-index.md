# An absent field escaped its index

**Found by:** An independent model tester. Members that lacked a `@MayBeAbsent` field read as 0 or false, but `where` missed them, and a unique index took a twin.

**Cause:** Entries came from the stored bytes alone, and only the record knew the default.

**Fix:** An index stores each field's type and defaults (`KeyField`), and every writer derives keys by them. A default names the records on its way, since one subtype may declare the field and another not. Python's constant defaults count at every depth.
`addIndex` with another default or width adds a variant of the index. A query prefers its own variant, and `dropIndex` drops them all.

**Rejected, on paper:** refusing such an index breaks programs that follow the manual. Storing the default in each member makes it read-only for older tools. A new constant of `Order` shuts 0.5.0 out of the whole table. Entries that 0.5.0 takes for tombstones would be safe beside it, but each query would have to read their members, for good.

**Still open:** a key that a constructor changes is indexed as stored. Other programs cannot run that constructor.

**Cost:** The table's definition gains two optional fields, which 0.5.0 passes over. So a 0.5.0 client can leave a missing or stale entry for a member whose stored value differs from its key, and it erases the types when it rewrites the definition. `keelson check` reports the first as faults, and notes an untyped index that may be affected. An index of 0.5.0 stays untyped until it is dropped and added again. Speed was not measured.

**Since then:** [the definition has a new format](an-old-client-spoiled-a-typed-index.md).

**Test:** `TableKeysTest.anAbsentFieldIsIndexedByItsDefault`, which failed without the fix.
