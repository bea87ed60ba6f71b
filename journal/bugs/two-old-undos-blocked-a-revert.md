# Two undos of dropped commits blocked a revert

**Found by** an independent model tester, before any release had it.

**How it showed.** Two edits of one object were undone, and then left the history. Another author's revert of a span with those undos said "Commit 52 may have undone some of the commits from 51 to 51".
So did the undo of 51, after that of 52. 0.7.0 does both.

**Cause.** Such undos [cannot be checked](../decisions/what-a-commit-undoes.md), and the later may have taken back what the earlier put back. That doubt was raised wherever the earlier was asked about.

**Fix.** It is raised only if the earlier may be taken back, and the later is in force. No other fix was tried.

**Cost.** None known. Taking back the earlier one while the later is in force is still refused, also by a revert of both.

**Test.** `UndoAtTheHorizonTest`.
