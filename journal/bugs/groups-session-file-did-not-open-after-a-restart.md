# A group's session file did not open after a restart

**Found by** an independent model tester.

**How it showed.** Once the firm had reopened a file after a restore, no group could open a file with edits from an earlier epoch.

**Cause.** Opening read the directory of adopted seals, which is outside all areas.

**Fix.** A group adopts no seals, and does not read it. A denial while opening leaves the file open for listing and discarding.
The directory is always created outside: a client with `withArea` had put it where a group could change it.

**Cost.** None.

**Test.** `GroupSessionsTest.fileOpensAfterARestartOfADatabaseThatHasAdoptedSeals`.
