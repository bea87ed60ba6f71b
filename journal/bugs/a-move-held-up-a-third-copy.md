# A move that waited for a dead node kept that node from being replaced

**Found by** a model, as a lead from reading the code. A simulated test then showed it.

**How it showed.** All three nodes were drained onto new ones while one was dead, and some history had been dropped for its age. A shard counted only two live replicas until the five minutes for the dead node were over.

**Cause.** A shard makes one move at a time. Its leaver stays until a remaining replica knows that it has all the history, and the new ones could not know that without the dead node's word.

**Fix.** While a move waits for history, a sound leaver takes the place of a replica that will not return. It already did where the shard lacked a majority.

**Test.** `HistoryInAMoveTest.aDrainedDeadNodeIsReplacedWhileAMoveWaitsForItsWordOnTheHistory`.

**Cost.** That leaver's replica is copied once more.
