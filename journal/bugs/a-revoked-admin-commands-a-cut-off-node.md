# A revoked admin can command a node that is cut off

**Open.** No fix was built.

**Found by** an independent model tester, who called [its place outside the failure model](../decisions/what-no-node-can-know.md) a trade and not an impossibility.

**How it shows.** A node that has been cut off since before an admin was revoked takes `vouch`, and the steps of `promote`, `move-nodes` and `take-over`, from that admin.

**Cause.** These commands exist for nodes without a quorum, which cannot know of late revocations.

| option | price |
|---|---|
| Take them only on the node's own machine | `promote` and `take-over` must command all survivors in one run, so neither could finish |
| Ask the peers first | In the case that matters none answers |
| Have the authority's key sign each such order, with a number that the node has just chosen | A thief of an admin's key lacks that key. It needs new messages and the cluster's folder at every recovery, and another way for firms with their own authority. This is the one to try |

**Test.** `CutOffStatusTest.anAdminWhoWasRevokedWhileTheNodeWasDownCannotVouchForIt`, which is expected to fail.
