# An old node's certificate counted in a restore

**Found by** the model that made [certificates name their database](a-nodes-certificate-named-no-database.md). It was a known issue.

**How it showed.** A key from before 0.6.0, of an original's node whose number the restored cluster had too, was an admin and a peer there.

**Cause.** Such a certificate names no database. An upgraded cluster must take it, since its own nodes have the like.

**Fix.** A cluster that `init --authority-from` makes now has no such node. Its folder says so (`authority/exclusive`), and so do its nodes' certificates (`L=exclusive`). Those nodes treat a certificate that names no database as another database's.

**Cost.** The tool of 0.5.0 cannot add a node to such a cluster. It can renew one's certificate.

**Left.**

- Such a key can still retire the restored cluster's nodes, and ask what that needs. A standby that 0.5.0 made has the same kind of key, and must be able to retire a restore that was declared gone for it.
  Both certificates may have the same subject and issuer, and the restored cluster has seen neither key, so it must answer both alike. Refusing both would let two databases take commits, which is worse than a stop that loses nothing.
- A restored cluster that 0.5.0 made is not exclusive. The old key and its own node's then have the same subject, and no release has recorded which is which.

In both cases, revoking the shared name and replacing that node ends it.

**Tests.** In `PromotionTest`: `anEarlierReleasesKeyOfANode...`, `aClusterWithItsOwnAuthority...`, `aRestoreIsRetiredAtTheCall...`, and `aRestoreIsNotRetiredWith...`, which is expected to fail.
