# A promotion or a take-over repeated the wrong withdrawals

**Found by** an independent model tester, on real processes, in the [fix that repeats withdrawals](a-restore-or-take-over-revived-a-right.md). No release had these faults.

| How it showed | Cause | Fix |
|---|---|---|
| A group's withdrawn grant came back as its own `read`, and would outlast `everyone`'s | `promote` compared a group's own grant with its whole right in the original | Grants are compared one by one |
| `promote` took away a right that nobody had withdrawn | The only survivor had been down since before the grant | Without a leader, a node that lacks commits of the backup is not asked |
| A take-over carried out a withdrawal that had been denied to a writer | The note was written before the request | Only an admin's is noted first |
| `promote --keep-changes` kept a trial grant, and took it away at its end | An old note was repeated once the database was no rehearsal | The promotion replaces that note |

**What it costs, and leaves.** A group whose own grant was withdrawn in favour of a later one to `everyone` has neither in a restore. A survivor that missed a grant and no commit still takes that right away, and the command says so.

**Open.** Both take a right away, and give none. A rehearsal is told of a withdrawal, but not of the grant that follows it. A grant made without the cluster's folder leaves the note in place, since notes and grants have no common order.

**Tests.** Four in `LastingWithdrawalsTest`, which failed without the fixes, and two expected failures there.
