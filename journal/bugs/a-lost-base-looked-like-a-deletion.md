# A lost base looked like a deletion

**Found by** an independent model tester. A session in memory deleted a pipe, and the database was restored to another value of it. The merge was given null for both the base and mine, so a merge by field took theirs, and the deletion was dropped unasked.
A colleague's deletion was reversed the same way. It also happened to an alternative of a client without a cache.

**Cause.** The [guard for a null base](a-merge-was-given-a-guessed-base.md) was skipped whenever the replaced value was null. That stood for "absent", but also for "no longer known".

**Fix** (`Resolver.replacedNothing`). It is skipped only if the edit has stored that the object was absent.

**Cost.** Beside a deleted side, a merge that returns mine is now refused whenever the base is lost, as its Javadoc says. That includes a session in memory whose history has expired. The session is unchanged, and the byte layer's `keepMine` still keeps it, as the error says.

**Test.** `MemorySessionRestoreTest.aBaseThatIsLostDoesNotMakeADeletionLookLikeNoChange`.
