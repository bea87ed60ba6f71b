# The log denied what the history had dropped

**Found by** an independent model tester.

**How it showed.** `log --until` a dropped commit printed nothing and succeeded, and `log ID --until` said that the object did not exist yet.

**Cause.** Neither compared that commit with the start of the history.

**Fix.** Both say that the history no longer reaches back so far.

**Cost.** One more call.

**Test.** `HistoryCommandsTest`, on a restored database.
