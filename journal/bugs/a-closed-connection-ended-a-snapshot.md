# A closed connection ended a running workstation's snapshots

**Found by** reading the code after [a one-way cut had ended a snapshot](a-one-way-cut-ended-a-snapshot.md), and shown in the simulation.

**How it showed.** A proxy closed a working connection, and the workstation reached no node for five minutes. Its open snapshot was then too old, with room to spare.

**Cause.** A gateway took a connection that closed unannounced for the end of the process, and the nodes let that client's pins go after five minutes. A node cannot tell the two apart.
By the code, a client that left a gateway for lack of a quorum looked the same.

**Fix.** A closed connection means nothing. A pin ends when its client says so, after 90 days of silence, or for lack of room. The message, the mark on a hold and the heartbeat's warning are deleted,
and with them the doubt whether the mark was saved.

A process that has ended can never close its snapshots. So a pin that has been silent for five minutes, and would give way anyway, no longer degrades a node that has no room to copy it.

**Left as it is.** Nodes remember only the last 4,096 holds that ended. A node that was away for more can bring an ended hold back. That keeps versions as a killed process does, and loses none.

**Tests.** `SnapshotsTest.aSnapshotOutlastsAProxyThatClosesItsConnectionAndStaysDown` and `HistoryTest.aLongSilentPinThatDoesNotFitLeavesANodeHealthy`.
The test of an ended process now expects its snapshot to go after the longest silence.

**Cost.** A process that ends with a snapshot open holds one version of each replaced object for 90 days, not five minutes, if there is room. Closing the database releases them.
