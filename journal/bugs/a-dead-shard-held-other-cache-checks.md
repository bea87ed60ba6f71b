# A dead shard held other cache checks

**Found by** a model review of the code, and then shown in the simulation.

**How it showed.** A check of cached pages of a healthy shard took 3.2 s behind 100 checks of a dead one.

**Cause.** A gateway ran eight checks at once from one queue, and each for the dead shard kept its place for 250 ms.

**Fix.** When a check loses its place, the shards that it still waits for count as slow for a second. Checks that need a slow shard move to a second queue, with places of its own.
A queue for each set of shards was not built: checks mix shards, so a hundred different sets could each contain the dead one.

**Cost.** Others still wait 250 ms while a shard is found to be slow. Sixteen checks may run at once while one is.

**Test.** `DeadShardTest.checksOfItsCachedPagesDelayNoOtherCheck` failed before the fix.
