# One flipped byte in a deletion archive cost salvage the whole folder

**Found by** an independent model tester.

**How it showed.** The file held no live object, yet salvage of the last copy ended with "None of these folders can be read".

**Cause.** Opening a store read every archive's directory, even a stopped store that leaves all other damage to the reads that meet it.

**Fix.** In a stopped store such an archive may have any extent of its region, and only a read that needs its deletions fails. A scan of live objects needs none.

**The same mistake.** Salvage opened `lock` for writing and synced the store's folder, as a node does, which a read-only mount refuses. It now takes a shared lock, and syncs nothing.

**Tests.** `ObjectStoreTest.aStoppedStoreWithADamagedArchiveStillShowsItsLiveObjects`, and `RecoveryTest.aDamagedLastCopyGivesAllThatIsSoundAndStaysAsItIs`, whose folder now has no `lock`.

**Cost.** None.
