# A promotion passed over running nodes that an earlier run had revoked

**Found by** an independent model tester, in the fix that [revokes the original's nodes](retired-nodes-key-was-an-admin.md).

**How it showed.** `promote` was killed between revoking and retiring, and the original was restarted. Credentials issued from the restored folder then refused the original's nodes.
With those and `--unreached-are-gone`, `promote` called two running nodes gone, and both databases took commits.

**Cause.** A link told that a node runs only after it had accepted the node's certificate.

**Fix.** A node that proves who it is runs, whether or not the client will speak with it. `promote` refuses until it is stopped. It costs nothing.

**Left.** The killed run's revocations stay in the rehearsal, but [reach no credentials](a-rehearsals-credentials-refused-live-nodes.md). Revoking after retiring would instead leave a retired node's key an admin, if the command died between the two.
A try at showing this by a refused retirement failed: that refusal comes before any revocation.

**Test.** `PromotionTest.noWordPassesOverANodeThatTheCredentialsRefuse`, which printed "Gone, by your word" before the fix.
