# Nearly full nodes refused a shard's commits, and kept its replicas

**Found by** the project's own `UnequalDisksTest`, which timed out once. No data was lost.

**How it showed.** Two small nodes of five each had under a megabyte to spare. Commits of 2 MB to a shard on both were refused as "out of disk space" for minutes, while the other three had room.

**Cause.** A node declines a large commit that does not fit, but only a node that was full had its replicas moved. It became full only as its log slowly grew.
The test had taken from two to seven minutes in the runs before, which nobody looked at while it passed.

**Fix.** A node also reports a lack of room to the leader for five seconds after it has declined a commit that would still not fit.

**Test.** `FullNodesMoveTest.nodesThatAreNotFullButHaveNoRoomForACommitGiveUpReplicas`.

**Cost.** A commit that is too large for a nearly full node now makes replicas leave it, although the shard's other replicas may have taken that commit.
