# An edit saved a total that rested on a copy's addition

**Found by** an independent model tester's random sessions. One edit added to a sum and the next stored its total. A copy saved the first, and a colleague subtracted as much.
After a restore and the discard of the first edit, the second saved a total that the database did not have.

**Cause.** The second edit's read of the sum was that from before the addition, and a restore compares reads by value.

**Fix.** Discarding a saved addition makes every later read of that sum clash (`SavedWork`). The file has only a digest of the total, so the expected one is not known.

**Cost.** None without a restore, where such an edit clashed already.

**Test.** `SessionFileRestoreTest.aTotalClashesIfTheAdditionThatACopySavedWasTakenBack`.
