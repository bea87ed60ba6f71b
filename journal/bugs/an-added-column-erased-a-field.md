# A column that the user added to a sheet erased a field

An independent model tester added a column `note` to a sheet of `tag,kg`, and typed in one row. `update` emptied the stored notes of 116 other rows.

**Cause.** The file did not say which columns it had, so each empty cell looked like an edit.

**Fix.** The first heading ends with four letters of digest for each column, and any other column is refused, with one message. Marking each heading would break formulas that name them, and a last row can be deleted.
A file of 0.7.0 has no digests. It is still taken, but none of its cells can be emptied.

**Cost.** A column of the user's own formulas must be deleted, as before. One added name in 450,000 for each queried column passes for it.

**Test.** `SheetCellsTest.aColumnThatTheQueryLackedIsRefused`, and `YardSamplesTest.theSheetIsApplied` for the old file.
