# A move to a node with a hung disk never ended

**Found by** an independent model tester, as a lead from reading the code. A simulated test then showed it.

**How it showed.** A dead node was drained, and the disk of the node that was to take its replica hung. The shard stayed at two live copies, although another node was free.

**Cause.** A move is given up only if the joining node is silent, full or draining. This one kept reporting.

**Fix.** A node whose fsync has hung for 3 s sends the leader no reports. So it is given nothing, its moves are given up after 30 s, and after five minutes its replicas are rebuilt, as a dead node's are.

**Test.** `ReliefTest.aMoveToANodeWhoseDiskHangsIsGivenToAnother`.

**Cost.** None. A disk on which only the store's files hang, while the log goes on, is not noticed in this way.
