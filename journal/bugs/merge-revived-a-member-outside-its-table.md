# A merge brought a member back outside its table

Found by an independent model tester. An edit read a member, a colleague deleted it, and the merge returned a value. The object existed again, but no query found it.

**Cause.** The table's mark came from mine or theirs, and both were null.

**Fix.** It then comes from the value that the edit read. If that has expired and the database has tables, the merge is refused.

**Cost.** That refusal also meets objects that were in no table.

**Test.** `SessionQueryTest.aMemberThatAMergeBringsBackIsInItsTable`.
