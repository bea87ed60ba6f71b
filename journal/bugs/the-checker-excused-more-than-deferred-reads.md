# The torture checker excused more than deferred reads

An independent model reviewer refused [the checker of 0.7.0](the-checker-ordered-a-discarded-attempt.md). It let a discarded attempt bind others only once *every* commit that it had read was acknowledged, deferred or not.
On planted records it missed four kinds of stale read that the checker of 0.6.0 caught. It also kept two false alarms: when the deferred commit's client was killed, and when the reader's call failed.

**Cause.** The record did not say which reads were deferred, and the checker guessed it from the times. Its test planted a "deferred" read that had a number, and so pinned the hole.

**Fix.** The workload asks the attempt, and records such a read with `Event.Read.DEFERRED` for its number (format 9 of the recordings). A run with no such read is ordered exactly as in 0.6.0.
For a discarded run that has one, `Serializability.settledByTheEndOf` binds all else at the run's end: the writers of its other reads, and what the deferred commit had itself read with a number. A deferred commit that had not begun by then is still a violation.

The reviewer's shorter form went by "has no number". That would also have excused `requireValue`, which never asks for one.

**Tests.** `CheckerTest` has the review's seven records, and one for what a deferred commit read. Eight cases fail with the checker of 0.7.0: six that it misses, and the two false alarms.
The three older cases of reads from the future now run both with and without the mark.

**Cost.** One accessor on the client's internal `UpdateAttempt`. The checker believes the client's word that a value was deferred. A recording of format 8 has no marks, so it may raise the old false alarm.
