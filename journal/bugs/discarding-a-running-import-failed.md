# Discarding a running import failed

**Found by** an independent model tester.

**How it showed.** `DiscardOfARunningImport`: `discard-import` exited with "was deleted or never existed".

**Cause.** The stopped import cleaned up too, and both dropped the same indexes.

**Fix.** Whoever has begun to discard an import finishes that alone, as with a copy.

**Cost.** If that command is killed, it must be run again.

**Test.** `TableTransferTest.aStoppedRunDoesNotRemoveBesideWhoeverDiscardsIt`.
