# A scan of the past never got past newer objects

Found by an independent model tester.

**How it showed.** Once a few GB had been added to a shard, a scan of an earlier commit never ended, and an interrupted backup could not be resumed.

**Cause.** An answer's work was bounded by what it visited, and objects that did not exist yet were skipped without a visit. One answer passed over all of them, missed its deadline, and was asked for again.

**Fix.** Later versions are shown to the reader, which leaves them out and counts their bytes. The answers that give history to peers are bounded by bytes too.

**Test.** `HistoryTest.anAnswerEndsAmidManyObjectsThatWereCreatedLater`. **Cost.** None.
