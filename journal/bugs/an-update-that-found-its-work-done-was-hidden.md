# An update that found its work done was hidden from the next view

**Found by** an independent model tester. Bob added a pipe to a set, and Ann did the same just after. Her `write` returned, and her next `readRecent` said for up to a second that the set lacked the pipe. So could `offline()`.

**Cause.** Her addition changed nothing, so it had no commit number, and only such a number kept later views from going back.

**Fix.** An update that ends without writing counts the versions that it has read as the client's own work.

**Wrong guess.** We first took the newest version on the pages that it had read. Another independent model tester showed that a busy neighbour then stalled a viewer after each such update.

**Cost.** With a cache file it may wait for the offline picture, if what it read has just changed.

**Test.** `RecentAfterNewsTest.anUpdateThatFoundItsWorkDone`.
