# Salvage ignored a sound copy of another age

**Found by** an independent model tester.

**How it showed.** Of two survivors, one had stopped a minute early, and the other had one flipped byte in the page of roots, which had not changed for long. Salvage called the roots
"damaged on every disk", and the restored database had none.

**Cause.** Only the copies that could be rolled forward to the chosen commit through the logs were read.

**Fix.** The histories' files and the logs together say what changed in a stretch of commits (`ShardChanges`). An older copy from within that stretch stands in, with those changes applied.
So does a newer copy, for each object that it has not changed since. An older copy from before the stretch does not, since that could mix times: the report says that it may exist.
Going back to the newest commit without damage was rejected, because it would give up days of commits for one page.

**The same mistake.** In a folder upgraded from 0.3.0, the store snapshot of the span in which a copy had ended passed for a whole shard, if nothing had been committed during the copy.
It is now used alone only if the span's files have no version from before the span. This was found by reading, and shown only on a history written by hand.

**Tests.** `SalvageTest.anOlderDiskAndTheHistorySinceStandInForADamagedStore` in the simulation, `SalvageTest.aNewerCopyStandsInForWhatItHasNotChanged` in the server, and
`StoppedShardsTest.aSpanInWhichACopyEndedDoesNotReachBackByItsStoreSnapshot`.

**Cost.** Salvage reads some history files that it did not read before.
