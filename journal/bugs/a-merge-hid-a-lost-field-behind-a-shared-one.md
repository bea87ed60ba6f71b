# A merge hid a lost field behind a shared one

**Found by** an independent model tester's random merges. 0.5.0 loses the field too.

**How it showed.** Two ports had an unknown `coat`. An old tool widened one and removed the other, while a newer tool rated the first. A merge that kept the old tool's ports was saved, and the rating was gone.

**Cause.** `Carriers` knew a record by its unknown fields alone. The widened port passed for the removed one, so nothing seemed new, and nothing was checked.
That holds for a `put`, whose records were read from the stored value. A merge's may be older.

**Fix.** In a merge, a record is known by its unknown fields and its content together. Python has no merges.

**A new tester broke it** within minutes. My first version left out a record's children, so two nodes of a tree passed for each other. The tester's remedy keeps the earlier identity and only adds to it.

**Cost.** A merge is refused in more cases once the colleague has changed a record with unknown fields. In that tester's random merges, refusals rose from 1,121 to 1,163, and lost fields fell from 5 to 0.

**Test.** `UnknownFieldsTest.aMergeDropsNoFieldThatAColleagueAddedThoughAllRecordsShareAnother` fails without the fix, and `aMergeDropsNoFieldOfATreesNode...` with its first version.

## Still open

The same tester found two more. Each has a test in `UnknownFieldsTest` that is expected to fail.

- **A default that the colleague stored is dropped** if the session moved and changed that record. I tried storing every default that a changed record of the colleague's stores.
  That passed, but invented defaults in a plain swap, which `AbsentFieldsTest.aMergeDropsNoDefaultThatEitherSideStores` forbids, so it is undone. A fix must tell the colleague's new defaults from the base's.
- **A merge is not checked against the unknown fields of the session's own value.** No fix was built. The same check turned round would also refuse a merge that simply takes the colleague's record.
