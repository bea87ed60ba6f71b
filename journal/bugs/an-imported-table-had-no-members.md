# An imported table had no members

**Found by** an independent model tester.

**How it showed.** `ImportedTableHasNoMembers`: members written as the manual says, without `"arrays": "lists"`, were stored outside their table. A unique key was taken twice, and `check` found no fault.

**Cause.** `Membership` knows a member by exact bytes of format 3. A line with no stated list was encoded in format 1.

**Fix.** `TableLines.normalizeMark` gives the field the form of a mark or refuses the line, and `Graph.checkMembers` refuses a mark that leads to anything but a definition. `check` reports stored objects with the field and no mark.

**Cost.** `check` decodes every typed object that is no member. A file with any other value under `@table` is refused.

**Test.** `TableTransferTest.aMemberNeedNotSayThatItsTableIsInAList`, `aMemberOfWhatIsNoTableIsRefusedByLine` and `checkFindsAnObjectThatNamesATableAndIsNoMember`.
