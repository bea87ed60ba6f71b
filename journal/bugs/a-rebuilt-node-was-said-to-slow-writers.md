# A node under rebuild was said to slow writers

**Found by** [a measurement](../decisions/size-goals.md), and listed among the known issues of 0.5.0.

**How it showed.** `status` advised a faster disk for a node that was being rebuilt, though no writer waited for it.

**Cause.** Copying puts its checkpoints behind, which is all that `status` looked at.

**Fix.** `status` does not say that of a node which is still waiting for something. It names what the node waits for, and is degraded for that reason. The metric is unchanged.

**Test.** `HealthTest.aNodeThatIsBeingRebuiltIsNotSaidToSlowWriters`. The measurement was not repeated.
