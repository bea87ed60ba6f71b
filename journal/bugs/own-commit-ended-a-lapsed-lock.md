# A client's own commit ended its lapsed locks

**Found by** an independent model tester.

**How it showed.** A client that had had 512 commits in doubt came back from a fail-over after its lease, and wrote its locked object before it had renewed. It lost all its locks, with no other client there.

**Cause.** Its commits had moved to a new incarnation, while its locks stayed with the old one. The validator was told both. The ledger knew only the commit's, and took the write for a stranger's.

**Fix.** `Command.Commit` names the owner of its client's locks where that differs, from cluster version 0.6.0 on. Going by the client's name would have needed no new field, but a namesake's write must end the lock.

**Cost.** One more field in each logged commit, which is nearly always 0.

**Test.** `LateHoldersTest.aHoldersOwnCommitLeavesItsLapsedLockAfterManyCommitsInDoubt`.
