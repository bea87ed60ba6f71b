# A refused promotion left the original suspended

**Found by** an independent model tester. It came from [the fix that suspends](promotion-retired-part-of-a-live-cluster.md).

**How it showed.** `promote` was killed, and its next run refused and advised a newer backup. The original took no commit, and that backup failed.

**Cause.** A run resumed only the nodes that it had suspended itself.

**Fix.** A refusal resumes every node reached, unless one may have retired. A run notes in the rehearsal that it is about to retire nodes. Without that note, or with no node missing, none has.

**Limits.** If a node is missing, and the note is there or the rehearsal's cluster version is 0.5, the others stay suspended until they restart or the promotion is finished. It costs nothing.

**Test.** `PromotionGapsTest.aRefusalResumesWhat...` and `aRefusalResumesNothing...`.
