# A revoked name read a rehearsal

It was a known issue. An independent model tester showed that the live cluster's folder knows where its rehearsals run.

**How it showed.** A name that was revoked after a restore still opened the rehearsal.

**Cause.** A rehearsal hears nothing from its original.

**Fix.** `credentials revoke` asks the addresses of related clusters, and revokes the name in each rehearsal of this database or of its originals (`Rehearsals`). It names the addresses that are silent, and fails if a rehearsal refuses.

**Cost and limits.** A dead address holds the command for 5 s, after the live cluster has revoked the name. `Admin.revoke` has no folder, and revokes in one database. So do `site remove` and the commands that remove a node. For those, and for one that was down, [a rehearsal asks its original](revocations-that-never-reached-a-log.md).

**Test.** `PromotionTest.aNameThatTheOriginalRevokesLosesTheRehearsalToo`, and `PromotionGapsTest.aRevocationSpares...`.
