# An interrupted query left half a sheet, and `update` stored its cut number

An independent model tester killed `query --csv`. The file stood under its final name, cut in a cell, and `update` stored 5 for 506920490210496.

**Cause.** The query wrote in place, and `update` did not ask how the file ended.

**Fix.** The query writes beside the file, syncs and renames. A file can also be cut by a copy, so `update` refuses a changed last cell if no line break follows it.
An end row was turned down: users sort and delete rows, so its absence says nothing. For that reason a file that is cut between two rows still reads as one whose rows were removed, which stores nothing wrong.

**Cost.** A killed query leaves a `.partial` file. A spreadsheet that ends its last row with no line break needs one if the very last cell is edited.

**Test.** `SheetCellsTest.aFileThatEndsInACellIsRefused`. The rename is shown only by the tester's program.
