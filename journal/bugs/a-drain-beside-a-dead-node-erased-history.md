# A drain beside a dead node erased the history

**Found by** an independent model tester.

**How it showed.** A cluster moved to three new machines while one of the old ones was dead. The two live ones were dropped within seconds, and the whole history and an open snapshot went with them.

**Cause.** A move waited for no history if any of the shard's replicas was gone. That was meant to let the dead one be mended first. It was needed because a fetching node waits for every peer's word, which a dead one never gives.

**Fix.** Only a leaver that is itself gone is not waited for. While a move waits for the leaver, fetching nodes do not ask replicas that are gone, and ask again if one returns.

**Test.** `HistoryInAMoveTest.liveHoldersStayUntilTheirHistoryIsFetchedThoughAThirdIsDead`. Its case with a cut history shows that the move still ends.

**Cost.** A dead replica is replaced only after a move of its shard that is under way has fetched its history.
