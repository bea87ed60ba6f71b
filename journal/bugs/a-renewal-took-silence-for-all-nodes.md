# A renewal took silence for "no node is left out"

**Fixed.** Found by a model review, as what [an earlier fix](slow-links-and-misleading-refusals.md) had left.

**How it showed.** A node's folder had been moved to its machine, and the cluster was down. `credentials renew` of the remaining nodes took them for all, and gave them certificates that refuse any from before 0.6.0. That cut the other node off.

**The fix.** Older certificates are shut out only once a node has listed the members, and all are being renewed. If none answers, the renewal still works, and says to run it again once one does.

**Rejected.** The peers in the remaining nodes' settings would have passed the test. But they lack a node that was added later, and still list one that has left.

**The price.** With the cluster down, shutting out older certificates takes a second renewal.

**Test.** `RenewalTest.aNodeWhoseFolderHasMovedAway...`. `aRevokedNodeDoesNotHoldUp...` now starts a node, and asserts the same.
