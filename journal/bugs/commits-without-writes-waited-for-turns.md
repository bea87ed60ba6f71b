# Commits without writes waited for the turns of claim listings

**Found by** an independent model tester, who read the fix in [reads-of-a-large-claim.md](reads-of-a-large-claim.md). No release had it.

**How it showed.** With nodes 15 ms apart and no claims at all, over half of 400 updates a second failed as overloaded, if they read and found nothing to change.

**Cause.** That fix let a gateway have two large questions about claims under way, and chose them by exclusion. So it took in the question whether the caller has broken claims,
which every commit without writes asks, and whose answer is nearly always empty.

**Fix.** Only the two questions that list claims or their objects take turns.

**Test.** `ClaimListingsTest.whatEveryCommitWithoutWritesAsksWaitsForNoTurn`.

**Cost.** A name with many broken claims gets its listings of those without a turn. Only an admin can break a claim.
