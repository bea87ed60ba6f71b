# `update` ignored a cell that was typed back

An independent model tester applied a sheet, typed one old value back, and applied it again. That succeeded, and the wrong value stayed.

**Cause.** The cell equalled the query's value again, so it counted as untouched.

**Fix.** The commit's message names the query's commit. An untouched row is refused if it differs from the present object, and this author's update from that query has changed the object (`EarlierUpdates`). The message can only lead to a refusal.

Rewriting the file after `--apply` was turned down, since the open spreadsheet saves over it. So was storing the old value: the sheet may be a second copy, in which that row was never touched. Refusing every row that has changed would let one colleague block 400,000 rows.

**Cost.** `update` reads the untouched rows' present versions, and the history of those that differ. One author cannot apply two copies of a sheet that both have all rows. If somebody else applied the first version, the typed-back cell still counts as untouched, as after any colleague's change.

**Test.** `SheetCellsTest.aCellThatIsTypedBackAfterAnUpdateIsRefused`.
