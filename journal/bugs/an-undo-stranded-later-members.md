# An undo stranded a table's later members

**Found by** an independent model tester. A tool made its table on first use, colleagues added 20 members, and `keelson undo` reverted the first commit. It removed the root, and nothing led to the members any more.

**Cause.** `Undo` skipped a table's own objects, because the upkeep derives entries from members. So it neither deleted a created table nor looked for later members.

**Fix.** `TableChanges` treats a created table like a created index. After the upkeep has taken out the commit's own members, any that remain refuse the undo, and are named. So does a later index. Otherwise the table is dropped.

**Cost.** A handle to the table now dangles after the undo, like any reference to an undone creation. One assertion in `TableTest` expected an empty table there, and now expects none.

**Test.** `TableUndoTest`.
