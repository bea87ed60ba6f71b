# A lost or unwritable note hid an own commit

**Found by** the model that added [the note](a-crash-hid-an-own-commit-offline.md), by reading.

**How it showed.** A test that starts from the cache file without its note, as a power cut could leave it, read the value from before the commit.

**Cause.** Only the note knew of the commit. It was not synced, and a failure to write it was only logged.

**Fix.** Before a commit returns, it is in [a synced save](a-crash-left-nothing-readable-offline.md), or else in a synced note, or else the file is erased. The folder is synced too, since compaction renames the file.

**Cost.** A sync at each commit. A client whose save and note both fail fetches its cache again.

**Left.** A disk that takes no write at all from the commit to the crash: `aCrashWhileTheDiskTakesNoWriteHidesNoCommit`. It then holds the same bytes as after a crash with no commit, so no next run can tell the two apart.
Closing that means refusing every offline read after every crash, or letting a dead disk stop all commits. Each breaks a promise in a far more common case.

**Tests.** `CrashAfterCommitTest.theFileAloneHasTheCommitAndAllTheRest` and `aLateSaveWithoutANoteHidesNoCommit`. No real power cut was tried.
