# A leaver that had been full took a baseline with it

**Found by** the simulation, as seed 1726, during the work on 0.6.0.

**How it showed.** A shard's only replica moved off a full node. Afterwards no node had a confirmed baseline.

**Cause.** The leaver had failed for lack of room, and told its successor that it did not have the baseline, since it could not serve it. The leader rightly kept it for as long as it was not sound. Then it got room, and was let go before the successor asked again.

**Fix.** A failed replica answers "not ready" for a baseline that it may hold. And a sound former replica that says it has them all is kept while a replica lacks one.

**Cost.** The successor keeps asking while the leaver is full.

**Test.** `HistoryInAMoveTest.aLeaverWhoseDiskWasFullHandsOverItsBaselineOnceItHasRoom`.
