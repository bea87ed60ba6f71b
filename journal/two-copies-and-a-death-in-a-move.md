# A shard with two copies stops if one dies during a move

**Found by** an independent model tester. It is still open, and no fix has been tried. No data is lost.

**How it shows.** With `--replication 2`, a shard is being moved, and the replica that stays dies for good. The shard never commits again, and no drain ends, although two live nodes hold all of it.

**Cause.** `Placer.advanceMove` lets the leaver go only once a majority of the replicas has checkpointed, which one of two never is. `startMove` passes over a shard that has a leaver, so the mend from half of the copies never begins.

**To try.** Let that mend begin beside a leaver, or put the leaver back in the dead replica's place. Either must keep the leaver's history until another node has it.

`TwoCopiesAndADeathInAMove` in `rigs/known-bugs` shows it.
