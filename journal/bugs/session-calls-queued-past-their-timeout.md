# A session's calls queued past their timeout

**Found by** an independent model tester.

**How it showed.** With the cluster out of reach and a timeout of 2 s, eight threads each made an edit in one session. The last failed after 16 s, and could not be interrupted.

**Cause.** Each call began its timeout only once it had the session's lock.

**Fix.** A call that has waited behind one that timed out first needs an answer from the cluster, by the deadline that it had when it was called. The lock is fair, and waiting for it can be interrupted.

**Not taken.** A deadline on the lock itself. A call would then fail behind another thread's long body, whose time does not count.

**Tests.** `EditorTest.aCallThatWaitedOutItsTimeoutBehindOneThatTimedOutWaitsNoLonger` and the one after it.

**Cost.** A round trip for such a call. If the cluster answers that and then stops again, the call can take two timeouts.
