# A shard that had left was charged to the history (K49)

Found by an independent model tester.

**How it showed.** One `add-node` erased the history of the shards that did not move.

**Cause.** The old store snapshots kept the whole of each shard that had left. That counted against the history's share, so all spans were dropped to be rid of it.

**Fix.** An old store snapshot gives up the shards that its span no longer covers, at the next checkpoint, so their room comes back at once. Until then they are not charged.
A snapshot is replaced and not changed, because a read of the shard may still be running in it.

**Test.** `ObjectStoreTest.aDroppedShardIsNotChargedToOldSnapshotsAndLeavesThem`.

**Cost.** Each checkpoint compares the old snapshots' runs of such shards. The shard's versions in history files stay until their files go.
