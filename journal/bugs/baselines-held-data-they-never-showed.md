# Baselines held data that they never showed

**Found by** an independent model tester, on 0.5.0.

**How it showed.** Six baselines were kept of a tiny database, and later data filled the disks. One baseline was dropped, and all later data deleted. Writes stayed refused.

**Cause.** An archive rests on the checkpoint at which it was made, and so pins a snapshot of the whole store. Nothing advanced that base while the pins stayed the same.

**Fix.** Once the horizon has passed the base, or its room is needed, `RebaseFetch` moves the archive onto the last checkpoint. It writes only the pinned versions that were replaced in between.
The old base stays until a checkpoint lists the new one. On a full disk, a baseline that still holds a whole span is moved into an archive too. That part has no test of its own.

**The option not taken.** Writing the archive anew needs room for a second one, which a full disk lacks.

**What remains,** by reading. On a full disk a rebase may write one margin for each shard, which is up to 1 GiB. If more of what the baselines show was replaced since the base, it waits for room or for a baseline to be dropped.

**Cost.** A scan of what changed, for each shard and each time that the history turns over. After 16 added files the archive is written anew. No format changed.

**Test.** `BaselinesTest.anArchiveHoldsNoDataThatCameAndWentAfterItsBaselines`.
