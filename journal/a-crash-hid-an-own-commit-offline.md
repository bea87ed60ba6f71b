# A crash hid an own commit from the offline view

**Found by** a model review of the code and the journal, by reading.

**How it showed.** A client with a cache file commits, and its program dies before the next save. The next run, offline, shows the value from before the commit.
The review thought that saves had to fail. A scripted simulation showed that their usual lag of 2 s is enough.

**Cause.** Only a save told the file of the client's last commit.

**Fix.** `OwnCommitNote` overwrites 24 bytes in `NAME.commit` before the application hears of a commit. The next run's views refuse anything older, until it has been online.
A close that leaves the commit in the cache file deletes the note. The cache file itself was not used, since a commit would wait for a save or a compaction.

**Cost.** One unsynced write for each commit of a client with a cache file, under the client's lock. It was not measured. After such a crash nothing is readable offline, where all was readable but old.

**Left.** A power cut can lose the note. Syncing it would add a disk's flush to each commit, and was not tried. A client that cannot create the note warns and goes on.

**Since then** the note is only a fallback for [a save at each commit](a-crash-left-nothing-readable-offline.md).

**Still open: a disk that takes no write at all.** It is then the same after a crash whether the client committed or not, so the next run cannot tell. One of three things must go. These were reasoned about, and none was built.

| option | what goes |
|---|---|
| Mark the file as untrusted while it is open | Offline reading after every plain crash, which is promised |
| Mark it before each commit is sent, or report a commit as in doubt until the disk has it | Committing while the cache's disk hangs, which [was a bug](a-hung-cache-disk-froze-its-client.md) and has a test. A commit that goes on without its mark gains nothing |
| As now | The own commit, if the disk took nothing from then until the program ended, and works again for an offline run |

A second note on another disk would make it rarer, and not impossible.

**Test.** `NextRunOfflineTest.aCrashNeverHidesAnOwnCommit` failed before the fix.
