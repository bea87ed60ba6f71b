# A full disk's commit raced for objects on nodes that had room

**Found by** a review of the change that weighs a commit for each node, and shown on scripted nodes. No release had it.

**How it showed.** A commit made room on a full shard, and also overwrote many objects of a shard with room, which others kept changing. It was staged again for each object that it lost on.

**Cause.** `Savings` counts an overwrite wherever a node would otherwise seem to grow, full or not, and what it counts is validated. On a shard with room, rivals write at full speed.

**Fix.** A commit that has lost one such race counts no more on any object of the shards that had room for it. If a node then refuses it, it counts on them all again, as before.

**Two smaller faults of that change.**

| fault | fix |
|---|---|
| After it had halved its reads to find one large object, `Savings` read all the other overwrites one at a time. Formerly it had ended there | Each read that fits doubles the next |
| An object that was lately raced for did not count even if the commit had read or deleted it, which used up what a full node lends | Only overwrites are passed over |

**Tests.** In `FullDiskGuardsTest`: `overwritesOnAShardWithRoomLoseOneRaceHoweverManyOfThemAreBusy`, `overwritesAreWeighedManyAtATimeAgainAfterALargeOne` and `aBusyObjectThatWasReadIsNotChargedToWhatTheDisksLend`.

**Cost.** For 30 s that gateway charges overwrites of those objects to what their nodes lend, should those fill up.
