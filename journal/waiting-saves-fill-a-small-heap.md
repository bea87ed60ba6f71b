# Commits that wait for a reservation use up a small node's room

**Found by** an independent model tester. It is still open, and no fix has been tried. No data is lost.

**How it shows.** On heaps of 384 MB, 16 clients save 1 to 4 MB each beside one busy object. Commits fall to between a third and a tenth, unrelated saves wait 5 to 12 s, and some calls fail at 30 s. The same load passes on heaps of 2 GB. Release 0.3.0 was not tried.

**Cause, by reading.** `Shards.step` grants credit only while the unsaved and staged bytes are under one and a half checkpoints. Staged commits that wait for a reservation count, so its holder gets none until the node calls itself stuck.
