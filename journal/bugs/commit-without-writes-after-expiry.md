# A commit without writes passed an expired lock

**Found by** an independent model tester, as a sibling of K98.

**How it showed.** A holder was cut off until a colleague had its lock. Its commit that had read the object and written nothing succeeded. With 5,000 claims, each such commit took 16 ms.

**Cause.** The sequencer never sees such a commit. The client asked only about claims, and listed all of its own to find the broken ones.

**Fix.** It asks about the oldest lock that it relies on, since a client's locks expire together. A new query lists only broken claims.

**Tests.** `LocksTest.aLockThatHasExpiredAlsoFailsACommitWithoutWrites` and `aCommitWithoutWritesIsSentNoStandingClaim`.

**Cost.** One more round trip for a commit without writes that has read a locked object. One more message in protocol 6.
