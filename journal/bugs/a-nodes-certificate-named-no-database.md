# A node's certificate named no database

**Found by** an independent model tester. It was a known issue.

**How it showed.** Two copies of a folder gave out one node number, to the original and to a standby. After the promotion, the old node's key was an admin of the new database.

**Cause.** Only names could be revoked, and this one was in use.

**Fix.** A node's certificate has its database as `O`, which renewal keeps and 0.5.0 passes over. A node refuses another database's certificate as a peer, over HTTP and as a client. A client refuses a node whose welcome names another database than its certificate.

**The one exception.** A promoted database [must retire](an-original-came-back-within-reach.md) an original that has never heard of it. So a foreign node may ask a node to describe itself and to retire, unless that node's database has replaced its own.

**Cost.** One droppable field in peer protocol 8. A node's credentials no longer work as an operator's in a related cluster.

Certificates from before 0.6.0 [came later](an-old-nodes-certificate-counted-in-a-restore.md).

**Tests.** In `PromotionTest`: `theKeyOfANodeWhoseNumberTheRestoreShares...`, `onlyTheDatabasesOwnNodeIsAnswered...` and `aClientRefusesANodeThatShows...`.
