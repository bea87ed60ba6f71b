# A running workstation lost its snapshots after a one-way cut

**Found by** an independent model tester.

**How it showed.** A workstation's answers were lost for five and a half minutes, while what it sent arrived. Its open snapshot was then too old, with room to spare.

**Cause.** The library closes a link that does not answer, and the gateway took any closed connection for the end of the process.

**Fix.** A client that hears nothing says in a heartbeat that it may leave, at least a tick before it does. That heartbeat is ahead of the close in the same stream, so a gateway that sees the one
has seen the other, and treats the client as merely silent. A last word at the moment of closing was rejected: writing it can wait for a full socket, under the session's lock.

**Not closed.** A proxy that closes a working connection looks to the node exactly like a killed process. If that workstation then reaches no node for five minutes, its snapshots end, as in 0.3.0.
The only other choice is to keep every killed process's snapshots for 90 days.

**Tests.** `SnapshotsTest.aSnapshotOutlastsALinkThatItsClientGivesUp`, and for the other side `theSnapshotOfAProcessThatHasEndedIsLetGo`.

**Cost.** One field in the heartbeat of protocol 6, and one more heartbeat when a client with snapshots hears nothing for two ticks. A process that ends just then counts as silent.
