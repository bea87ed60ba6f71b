# A group's locks and claims outlasted its right

**Found by** the author of areas, who listed it as open. An independent model tester showed it on real nodes.

**How it showed.** After `area grant ferry yard none`, the firm could not change what the yard had locked, for as long as the yard's program ran, or had claimed, for up to 90 days.

**Cause.** Rights were checked only when a lock or claim was taken. A claim did not even record its holder's group.

**Fix.** The ledger ends them when it applies the new rights, in the same entry. A lock that covers any such object ends whole, so `isHeld` never tells half a truth. A claim loses only those objects: ending it would silently drop its protection of a ship that is still granted.
The same runs once at `upgrade finish`, for withdrawals that 0.7.0 made.

**Not chosen.** Having the leader log an `Unlock` or `ReleaseClaim` for each needs no new cluster version, but can be 100,000 commands, and a new leader would have to finish them.

**Cost.** Each change of the areas walks all locks and claims. It takes cluster version 0.8.

**Test.** `AreaGuardsTest.withdrawalFreesWhatWasLockedOrClaimedThereAndNothingElse`, which failed without the fix.
