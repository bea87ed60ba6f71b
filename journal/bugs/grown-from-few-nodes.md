# A cluster that grew from one or two nodes kept that many copies (K36)

**Found by** an independent model tester. Grown from one node to three, a cluster was "healthy" with one copy of each shard, and any lost disk took commits.

**Cause.** The default replication, the smaller of three and the number of nodes, was fixed at founding. `status` never counted copies.

**Fix.** `Topology.copies` follows the nodes up to three, unless the operator gave `--replication`. The placer adds the missing replicas.
It also drops one when such a cluster is drained back, or `replace-node` would have stopped working among one or two nodes.
`status` is degraded while copies are missing, and whenever several nodes hold fewer than three.

Earlier releases did not record whether the operator had asked for one or two copies, so all their clusters rise to three. The other guess would lose data.

The fix at first founded three replicas where `--replication 1` or `2` had been given, because the shards were laid out before the number was fixed. An independent model tester found that, and `GenesisTest` shows it.

**Test.** `GrowthTest`, and `HealthTest.severalNodesWithOneCopyOfAShardAreNeverHealthy`.

**Cost.** Disk for the new copies. The founding ticket has format 3, and reads 1 and 2. The log has a new command, `FixCopies`. The topology's layout
is unchanged: a fixed replication is stored negated. `status` exits with 3 for two nodes, where it gave 0.
