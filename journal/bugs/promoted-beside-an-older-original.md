# A restore was promoted beside an original on 0.3.0

**Found by** an independent model tester, who read the new check of [two-databases.md](two-databases.md).

**Cause.** `promote` took every failed call for an empty address, even the refusal of a node that speaks another version of the protocol. An original that had revoked the promoting admin passed in the same way.

**Fix.** Both refusals count as the original. Another program and a revoked node still do not, since they must not be able to hold up a recovery.

**Tests.** `RestoreTest.anOriginalThatSpeaksAnotherVersionStopsAPromotion` and `anOriginalThatHasRevokedTheAdminStopsAPromotion`. **Cost.** An unrelated node of another release at an old address must be stopped too.
