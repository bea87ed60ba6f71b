# A reopened session read nothing offline

**Found** before 0.5.0, which listed it as a known issue.

**How it showed.** A program crashed within seconds of an edit. Offline, its reopened session had the edit and refused every read.

**Cause.** The session's file had the edit at once, and the cache file got what the edit had read only at its next periodic save. A display may not be older than that.

**Fix.** An edit waits for the same [incremental save](a-crash-left-nothing-readable-offline.md) as a commit.

**Cost.** With a cache file, an edit waits for a sync if any cached page has changed since the last save. That was not measured.

**Left.** A crash inside the edit's call, between the two files' writes, or while the save is over a second late.

**Test.** `NextRunOfflineTest.aReopenedSessionReadsWhatItsLastEditRead`, which was expected to fail.
