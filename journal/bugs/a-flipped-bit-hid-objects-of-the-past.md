# A flipped bit hid objects of the past

**Found by** an independent model tester, on three real nodes.

**How it showed.** One bit flipped in one node's copy of a value that a baseline showed. Through that node, a scan, an export and a backup of the baseline left the object out, with no error. A new disk that filled from that node stored the absence. A second tester found that a salvage left the object out too.

**Cause.** `PastObjects.scanNewer` caught a damaged block to go on in the newest store snapshot. Its visitor reads an earlier store snapshot, so it caught that one's damage too. `SnapshotPage` had noted its page as loaded before the read that threw, and the second try found it empty.

**Fix.** Two rules, either of which ends this case.

- A scan resumes only after a failure of its own source. `ScanProgress` knows whether the visitor was running, and both `PastObjects` and `StoreSnapshot` use it. The latter counted an object as visited before its visitor had returned.
- A reader that threw has not moved. Besides `SnapshotPage`, `HistoryCursor` took a block for loaded before reading it.

**Cost.** None known. No format changes. An archive or backup that 0.5.0 wrote without the object still lacks it.

**Test.** `FlippedBitsModelTest` builds a real store with an archive, a patch, joined spans, a directory and shared tables. It flips bits in every file, with and without a restart, and compares gets, scans, shard copies, an object's versions and all fetch answers with a map. On the old code five of its six seeds fail with a wrong scan. It found no other wrong answer.
