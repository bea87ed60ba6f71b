# A crash after the first commit to a restored database hid that commit

**Found by** an independent model tester.

**How it showed.** A laptop met a promoted restore, committed, and crashed before its next save. Offline it showed the lost database.

**Cause.** A note with another identity than the file's was ignored, since nothing told which of the two was newer.

**Fix.** The commit's [own save](a-crash-left-nothing-readable-offline.md) empties the file and writes the new history. If that is late, the note says outright that the file is void, and the next run empties it.
The note is reset only once the emptied file is synced.

**Cost.** None beyond that save.

**Tests.** `CrashAfterCommitTest.theFirstCommitInAnotherDatabaseTakesThePlaceOfTheOld` and `aLateSaveHidesNoCommit`.
