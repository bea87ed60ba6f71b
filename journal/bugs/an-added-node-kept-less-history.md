# An added node kept less history than the cluster

From an earlier reading of the code, and then shown by a test on real processes.

**How it showed.** On a cluster that keeps a year, `add-node` wrote settings that keep a week. The new node fetched only that week, and was healthy.
Once the old nodes had been replaced, the rest of the year was gone.

**Cause.** The two limits are settings of each node, and a new node's settings began from the defaults.

**Fix.** Nodes report both limits, and `add-node` and `replace-node` give the new node the highest of each. The copies in the operator's folder would not do,
since settings are edited on the nodes' own machines. A local cluster's folder has the real ones.

**Test.** `NewNodeSettingsTest`.

**Cost.** Two more metrics. Nodes that were added earlier keep their settings.
