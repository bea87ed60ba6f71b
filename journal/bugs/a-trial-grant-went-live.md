# A right that was granted in a rehearsal went live unasked

**Found by** an independent model tester.

**How it showed.** `area grant navy yard write --rehearsal`, then a plain `promote`, which exited 0.

**Cause.** "Unchanged" went by the commit number and the baselines, and a grant takes no commit.

**Fix.** The ledger keeps the areas as the restore left them. A rehearsal with another area, or a right beyond those, needs `--keep-changes`. A flag for any change of the areas would not do: withdrawals are passed on to a standby, which must stay fit to promote, and `promote` must tell a kept grant from one that the original has withdrawn.

**Cost.** A field in the data folder's format 9. A rehearsal of 0.7.0 counts from its `upgrade finish`.

**Test.** `LastingWithdrawalsTest.trialGrantGoesLiveOnlyIfChangesAreKept`, which failed without the fix.
