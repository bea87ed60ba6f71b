# A past view fetched a page of meshes

**Found by** a model review of the journal, where [an earlier fix](past-reads-filled-the-heap.md) had left it open.

**How it showed.** After dozens of small values, one `get` in a view of the past fetched all the large ones of the next page. Those can take 1 GiB.

**Cause.** The view guesses the next sizes from the last. We had thought that the servers must bound their answers, but they already do, at 8 MiB. The client asked again for all that they withheld.

**Fix.** Once it has the object that was wanted and enough bytes, it stops asking.

**Cost.** None known.

**Test.** `LargePastTest.manySmallValuesDoNotBringAPageOfLargeOnesEither`. The scripted cluster now bounds its answers as a gateway does.
