# One node's maintenance held up the others

**Found by** an independent model tester, on 0.5.0.

**How it showed.** With node 3 stopped for maintenance, draining node 1 never ended, and a node that died meanwhile was not rebuilt.

**Cause.** A move waited for every replica's word on the history, unless that replica was gone, which a node in maintenance never is. A shard makes one move at a time.

**Fix.** A node that is away for maintenance is not waited for once a majority of the replicas have all the history. Beside a dead node, a move that only waits for history [ends and leaves a donor](two-outages-erased-a-baseline.md).

**Cost.** Until that node returns, the history may be on a majority of the replicas only, as the newest commits are.

**Test.** `MaintenanceTest.aDrainEndsAndADeadNodeIsRebuiltBesideIt`, in the simulation.
