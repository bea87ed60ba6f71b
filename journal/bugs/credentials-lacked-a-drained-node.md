# New credentials did not name a drained node

**Found by** an independent model tester, by reading. It was then shown on the real programs.

**How it showed.** After `drain-node 2 --no-wait` the node left and was revoked, but `revoked-nodes` in credentials issued later was empty.

**Cause.** `issue` read only the folder, which hears of a revocation only from a command that waits for it.

**Fix.** `issue` also asks the folder's nodes, with the new credentials. The answer goes into those alone, so that a stolen node cannot spoil the folder. Noting the name
as the drain begins would be wrong: a drain can be called off. If the cluster does not answer, the folder's list is still all there is.

**Test.** `MembershipTest.newCredentialsNameANodeThatLeftWhileNoCommandWaited`.

**Cost.** `issue` calls the cluster, and waits some seconds for an address that neither answers nor refuses.
