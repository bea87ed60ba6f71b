# A drain counted on a revoked node

**Found by** an independent model tester, from reading. A test with real nodes then showed that the drain was accepted.

**Cause.** `Placer.drainNode` counted every member that was not draining as a place for a copy. A revoked one can never take one, so with three copies, four nodes and one of them revoked, another's drain could not end.

**Fix.** Revoked members do not count, and the drain is refused until a node is added. A revocation during a drain still goes through, since shutting a node out matters more; that drain then waits for a new node.

**Test.** `MembershipTest.aRevokedNodeDoesNotCountAmongThoseThatADrainLeaves`. **Cost.** None.
