# A revoked node showed its status to a revoked name

It was a known issue. An independent model tester showed that the node need not know of the name: its own revocation is in its log.

**Cause.** The node never hears that this entry is committed, so it never applies it.

**Fix.** A node that has no leader, and whose log revokes it, shows nobody its status or sessions (`LocalAdmin.unlessRevoked`). It answers "unavailable". "Denied" would tell a good client that its own name is at fault.

**Cost and limits.** A node without a leader decodes its unapplied entries for each status. One that was cut off at its revocation never gets the entry, and [asks its peers](revocations-that-never-reached-a-log.md).

**Test.** `RestoreTest.aRevokedNodeShowsNoStatusToANameThatIsRevokedLater`.
