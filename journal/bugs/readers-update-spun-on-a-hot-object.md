# A reader's update spun on a hot object

**Found by** an independent model tester.

**How it showed.** A reader's `update` ran again until its timeout, and then blamed a conflict.

**Cause.** A denied reservation was taken as merely not granted.

**Fix.** The fifth denial in one update throws `AccessDeniedException`. Throwing at the first would fail updates that pass on a rerun, and letting readers reserve would let them hold up writers.

**Cost and limits.** A reader's update that would have passed by luck on a later run now fails.

**Test.** `CertificatesTest.aReadersUpdateThatKeepsConflictingIsDenied`.
