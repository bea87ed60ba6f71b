# A dropped table or index was missing from the clashes

Found by the project's own earlier testing, and listed as a known issue. A save threw `NoSuchObjectException` if the table of a new member was gone. An independent model tester added that `Table.has` in an edit was not checked at all.

**Cause.** An edit does not rest on a table's definition, so that adding an index is no clash.

**Fix.** A written member's table must still exist. `has`, and a query that is refused for want of an index, read the definition as an object.

**Cost.** An edit that calls `has` clashes with any change to that table's indexes.

**Test.** `SessionQueryTest.aDroppedTableClashesWithItsNewMembers` and `aDroppedIndexClashesWithWhoeverAskedForIt`.
