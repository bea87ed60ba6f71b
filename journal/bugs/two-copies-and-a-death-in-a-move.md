# A shard with two copies stopped if one died during a move

**Found by** an independent model tester. No data was lost.

**How it showed.** With `--replication 2`, a shard was being moved, and the replica that stayed died for good. The shard never committed again, and no drain ended, although two live nodes held all of it.

**Cause.** `Placer.advanceMove` let the leaver go only once a majority of the replicas had checkpointed, which one of two never is. No other move starts beside a leaver.

**Fix.** When half of the replicas are ready and the others are lost and silent, a leaver that is ready takes a dead one's place. The dead one becomes the leaver, so no node drops anything.
If the leaver is dead or starved too, the live half's checkpoint is enough to let it go, with the usual wait for its history. The usual mend from half of the copies follows.

**Option not taken.** Always letting the leaver go is less code, but would drop one of the last two copies before a new one is made.

**Tests.** In `GrowthTest`: `aShardWithTwoCopiesOutlivesTheDeathOfEitherInAMove` and `aShardWithTwoCopiesOutlivesBothOldOnesOnceTheNewOneIsWhole`.

**Cost.** A drained node that is put back has to be replaced a second time.
