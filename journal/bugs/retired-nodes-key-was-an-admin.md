# A retired node's key was an admin of the new database

**Found by** an independent model tester.

**How it showed.** After a promotion, `pins` worked with a retired node's certificate.

**Cause.** Every node of the authority is an admin, and nothing revoked those that were left behind.

**Fix.** The promotion revokes the members that the backup, the nodes reached and the original's folder name. Refusing non-members as clients would have left such a key its rights as a peer and as a server.

**Cost and limits.** Credentials that have been used with the promoted database refuse the original's nodes for good. A number that the new cluster shares is not revoked, but [its certificate names its database](a-nodes-certificate-named-no-database.md).

**Test.** `PromotionTest.theKeyOfANodeThatIsLeftBehindOpensNothing`.
