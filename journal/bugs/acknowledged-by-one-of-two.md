# A commit was acknowledged on one of two replicas while a voter was added (K37)

**Found by** an independent model tester, with two nodes growing to three.

**Cause.** Where the voters are the replicas, small writes ride in the log and are dropped from it once applied, since the majority that
committed them is a majority of replicas. But a change of voters governs every entry that is not yet committed, earlier ones too. So the
leader and the new voter, which is no replica, could commit writes that only the leader kept. Four replicas growing to five nodes had the same fault.

**Fix.** `SpeculativeState.wantVoters` changes the voters only once all such entries are committed, and no more are logged meanwhile.

**Wrong guess.** Holding back the acknowledgement is not enough: the commit would be in the order with its writes on one disk.

**Test.** `GrowthTest.writesInTheLogAreNotCommittedByVotersThatAreNotTheirReplicas`.

**Cost.** Under load a change of voters comes a quarter of a second later, and small commits are staged for that long.
