# Two waits outside a body took a timeout of their own

**Found by** reading the code, and then shown on a scripted cluster.

**How it showed.** With a timeout of 1 s, a call whose commit lost after 0.75 s ended after 1.75 s.

**Cause.** Fetching stale values before a rerun, and looking at a changed bucket of roots after a conflict, each began a new deadline.

**Fix.** Both use the call's.

**Test.** `DeadlineTest`.

**Cost.** None.
