# Setting a zone ended a node's maintenance

**Found by** an independent model tester, on 0.5.0.

**How it showed.** After `add-node` had given a member a zone, its maintenance was over, and a second node of three was allowed to stop.

**Cause.** `addNode` built the member anew.

**Fix.** A member is changed one field at a time. Only a new node is constructed. That costs nothing.

**Test.** `MaintenanceTest.itOutlastsANewZone`, in the simulation.
