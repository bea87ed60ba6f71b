# A running workstation lost its snapshots after a one-way cut

**Found by** an independent model tester.

**How it showed.** A workstation's answers were lost for five and a half minutes, while what it sent arrived. Its open snapshot was then too old, with room to spare.

**Cause.** The library closes a link that does not answer, and the gateway took any closed connection for the end of the process.

**First fix.** A client that heard nothing said in a heartbeat that it might leave. It did not say so when it left a gateway that had no quorum, and could not when a proxy closed the connection.
[The mechanism is deleted](a-closed-connection-ended-a-snapshot.md).

**Test.** `SnapshotsTest.aSnapshotOutlastsALinkThatItsClientGivesUp`.
