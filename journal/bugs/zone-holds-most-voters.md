# One of three zones could hold a majority of the voters (K70)

**Found by** an independent model tester. Of five nodes in three zones, three were in one. All five voted, so nothing committed without that zone.

**Cause.** `Layout.votersFor` counted nodes and ignored zones.

**Fix.** With three zones or more there are five voters only if no zone needs to hold three of them, and otherwise three. Nodes that are
given up for dead are left out of that count. The leader works this out continually, so existing clusters are mended. `status` names a zone
whose loss would stop commits, which five replicas in such zones still have.

**Test.** `GrowthTest.threeZonesSurviveTheLossOfTheOneWithMostNodes`, `votersThatCrowdAZoneAreThinnedOnceThereAreThreeZones`, and `HealthTest.oneOfThreeZonesMustNotHoldAMajority`.

**Cost.** The sequencer of such a cluster no longer survives the loss of any two nodes. Its shards, with three replicas, never did.
