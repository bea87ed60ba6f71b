# `status` said that a degraded rehearsal serves

**Found by** a new test of promotion, which asked for the status just after a restore, while the node still reported that it was fetching history.
The headline was "the cluster serves", with no word of a rehearsal.

**Cause.** Only the healthy headline mentioned an unfinished or unpromoted restore. **Fix.** The degraded one does too.

**Test.** `HealthTest.aDegradedRehearsalIsNotSaidToServe`. It cost nothing.
