# An export with an ordinary field `@table` could not be imported

**Found by** an independent model tester. 0.5.0's import had accepted the field, and every later export was refused.

**Cause.** Import refuses a `@table` that names no table, so that [a mistyped member is noticed](an-imported-table-had-no-members.md). A database can hold such a field all the same.

**Fix.** In a file with an export's header, a `@table` without any reference is an ordinary field. Other files are checked as before.

**Cost.** None in format. Such a line is refused if it is moved to a file that is no export.

**Test.** `ForeignTableFieldTest`.
