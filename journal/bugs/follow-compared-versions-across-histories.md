# A followed query compared versions across histories

**Found by:** A model review of the code. After a node went back to a copy of its data folder, a member got another value under a commit number that the listener had already been told. The change was never reported.

**Cause:** `QueryWatch` took equal versions for equal values. A restore from a backup uses no number twice, but a copied folder does.

**Fix:** It remembers the history of what it has reported. In another, it reports the whole answer again.

**Test:** `RestoreTest.aFollowedQueryIsNotFooledByAVersionOfAnotherHistory`, which failed without the fix.
