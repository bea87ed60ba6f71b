# `status` said "serves" with no majority, and "healthy" when one stop would end all commits (K83)

**Found by** an independent model tester, in three ways: one replica down and one refilling; a cut link between two followers; a disk with no inodes left.

**Cause.** `Health` counted the nodes that answered, and was healthy if none complained. Nothing looked at links that carry no traffic, or at writes that the disk refused with bytes to spare.

**Fix.** Each node reports its standing: whether it is rejoining, which replicas are behind, and which nodes it does not hear. `Majorities` works out
from that which groups have a majority that counts, and `Margin` whether the loss of a node or a zone would take it. Every node greets every other once a
second (`RollCall`). A write that waits for room shows as `disk_writes_refused`, and the node then counts as full.

A cluster of one node is still called healthy, since it promises nothing about a loss. A disk's refusal is noticed at the node's next write, which on an idle node is its next checkpoint.

An independent model tester then split five nodes three to two, and `status` still said that everything was served. A replica now counts only if it and the leader hear each other.

**Test.** `HealthTest`, `StandingTest` and `FullDiskTest.aWriteIsRepeatedUntilThereIsRoom`.

**Cost.** One small message a second for each pair of nodes, each way. `NodeStatus` has one more field, and the protocol one more message.
