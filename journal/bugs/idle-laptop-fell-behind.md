# An idle laptop was not kept current (K95)

**Found by** an independent model tester.

**How it showed.** A laptop with a cache file was online and left alone. Twenty seconds after a colleague's edits it still had the old values.

**Cause.** Changes come with answers, and a heartbeat's answer has none.

**Fix.** A client with a cache file relies on its gateway as a watcher does, so its session syncs every 2 s. That alone would swap whole old values for new ones that have not come yet, so the cache keeps its
[picture](own-work-unreadable-offline.md) meanwhile. The background had six calls in flight, and repeated them after the timeout. It now has one, of about 256 KiB or one value, never repeats it, and rests as long as it worked.

**Not closed.** A transaction can wait behind that one value, which may have 16 MiB.

**Tests.** `WholeCacheTest.anIdleClientStaysCurrent`, `aCutBeforeChangedValuesHaveComeLeavesTheEarlierOnes` and `backgroundFetchingHasOneSmallCallInFlightAndNeverRepeatsIt`.

**Cost.** An idle client with a cache file makes a quorum read every 2 s in place of a heartbeat, and receives its changes. Catching up on many large values takes a round trip for each.
