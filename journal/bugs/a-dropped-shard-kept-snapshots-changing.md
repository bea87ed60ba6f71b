# A dropped shard kept snapshots changing

**Found by** a model review of the store.

**How it showed.** Once a shard had left a node, every checkpoint replaced every old store snapshot, whose cost then read as 0 until the next plan.

**Cause.** `Manifest.shards` listed it until a restart.

**Fix.** A shard leaves that list with its last run. It costs nothing.

**Test.** `StoreDamageTest.aShardThatHasLeftCausesNoFurtherCombining`.
