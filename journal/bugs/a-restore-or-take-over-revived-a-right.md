# A restore or a take-over brought back a withdrawn right

**Found by** an independent model tester. The manual had told operators to check.

**How it showed.** After `area grant ferry yard none`, an earlier backup was promoted while the original still answered, and the yard read the ferry again. A withdrawal and a revocation that a stopped mirror had missed exited 0 with a warning, and the take-over undid both.

**Cause.** A withdrawal lived only in the main site's log. Revocations were also in the cluster's folder, which `take-over` never read.

**Fix.** A withdrawal takes each road that a revocation takes:

- `area grant` notes it in the folder, and passes it on to rehearsals. Both commands fail until a second site has confirmed.
- `restore` and `promote` repeat the folder's notes. `promote` also leaves no group more than it has in the log of the original's leader, or of all its reached nodes if it has none.
- `take-over` repeats the folder's notes. It first announces them to the mirrors (`KeepOut`), which open no session for those clients until their ledger has them. Without that, a waiting workstation would get in between the election and the command's next call.

**Not chosen.** Waiting for the second site before a withdrawal takes effect would leave the right in force for the whole outage. Sending the notes inside the order to take over would be atomic, but they would have to be stored with the promise, and pass through the election.

**What it costs, and leaves.** Both commands exit 1 while the second site is away. At first a withdrawal [outlasted a later grant](a-right-that-was-granted-again-went-missing.md). The announcement was in memory, and is [replaced by an entry in the log](a-take-over-forgot-whom-to-keep-out.md). A revoked node is only named by `take-over`, since the site may need it. If the nodes, the rehearsals and the folder are all lost, nobody knows of the withdrawal.

**Tests.** `LastingWithdrawalsTest`. All but that of the announcement, whose call is new, failed without the fix.
