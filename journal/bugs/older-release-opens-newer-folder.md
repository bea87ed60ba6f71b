# An older release opened a newer data folder (K86)

**Found by** an independent model tester.

**How it showed.** 0.2.0 started on a folder of 0.3.0 that held an unpromoted rehearsal, and served it as the live database.

**Cause.** 0.3.0 added commands to the log and kept data folder format 4. The format's number is all that an older release checks, and the pinned
layouts of format 4 were rewritten in place.

**Fix.** The data folder is format 5, and a folder of format 3 or 4 is marked so when it is first opened. 0.2.0 and 0.3.0 both refuse it. A folder that only
0.3.0 has ever opened cannot be protected, since neither release can be changed.

**Test.** `ReleaseSamplesTest.anOpenedDataFolderGetsAFormatThatEveryReleaseRefuses`. The same class now opens what 0.3.0 wrote: a killed cluster, a rehearsal,
a chain of backups, an export and a cache file.

**Cost.** An upgraded folder cannot go back to 0.3.0.
