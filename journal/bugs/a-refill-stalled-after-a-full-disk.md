# A node that had been full did not finish copying

**Found by** the project's own `UnequalDisksTest.deletionsPassWhileOneNodeIsFullAndAnotherIsDown`, once, in a full test run. It then passed 100 repeats. No data was lost.

**How it showed.** Node 3 was full and node 1 down while most objects were deleted. Two minutes after node 1 had returned, node 3 still said of two shards that they were "being copied from another replica".

**Cause.** It had nothing to do with room. `PageHeads`, the table of a generation's pages, is read by other threads without a lock, and a search ends at a free cell. It grew only after an insertion,
and so its first two sizes, of two and four cells, were filled to the last cell before they were replaced. A reader that still had such a table searched it for ever.
A starved replica looks for shrinkage on a reader's thread. That call never came back, and a node copies one range at a time. A gateway on a thread of its own reads the same table, and could have hung in the same way.

**Wrong guesses.** That the disk stayed overdrawn without being full: the clearing ends with room or with `FULL`. A leaked store snapshot, and a read that still waited for the dead node, were also ruled out by reading.

**Fix.** The table grows before the insertion. The client's `PageTable` does that already.

**Test.** `PageHeadsTest.aLookupOnAnotherThreadEndsWhileItGrows`. A build whose readers paused for 20 ms with the table in hand showed the same two shards in the first run of the test's steps, with a reader's thread in `PageHeads.find`.

**Cost.** None.
