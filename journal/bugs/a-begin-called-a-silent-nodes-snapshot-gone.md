# A transaction called its snapshot gone while a silent node had it

**Found by** reading the code, and shown in the simulation.

**How it showed.** A `begin` had given its commit number, so it could not move on. Only one replica still had that commit, and it did not answer. A read threw `SnapshotTooOldException`, which means gone for good, and doomed the transaction.

**Cause.** `Attempt.escape` gave up a snapshot that it could not leave, whether that was gone or only out of reach. That is right for a body, which runs again unseen.

**Fix.** A `begin` whose reads still stand waits as a snapshot does. It gets `UnavailableException` at its timeout, and `SnapshotTooOldException` only once every replica has said so.

**Test.** `SnapshotsTest.aTransactionThatHasGivenItsNumberWaitsForASilentReplica`. **Cost.** Such a read waits for its timeout.
