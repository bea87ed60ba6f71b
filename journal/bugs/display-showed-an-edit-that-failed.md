# A display showed an edit that then failed

Found by an independent model tester, who saw it once. An offline display of an alternative went from 44 edits to 43.

**Cause.** An edit joined the log before it was stored, and was taken out again if that failed.

**Fix.** Displays leave it out until it is stored (`EditLog.confirmed`).

**Cost.** None.

**Test.** `SessionDisplayTest.anEditThatCannotBeStoredIsNeverShown`.
