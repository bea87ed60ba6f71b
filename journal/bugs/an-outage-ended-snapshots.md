# An outage ended the snapshots of running clients (K52)

Found by an independent model tester, as was the case of a restart on a nearly full disk.

**How it showed.** After a stall of 20 s, a slow restart, or any restart with under 5% of the disk left, a snapshot that was older than the history was too old.

**Cause.** A pin was a lease of 10 s in each node's memory. It ran while no client could renew it, and a node that had just started knew of none.

**Fix.** A pin now ends when its client says so. Each client names all its snapshots under one random number, with a counter, so later word replaces earlier word whichever gateway it comes through.
Nodes store these holds in their checkpoints, and compare those that are not being renewed. What time limits remain run on the log's clock, which stands still in an outage.
A node that has started drops nothing for age or share until 10 s after it has seen the present.

**Not chosen.** Pins in the ledger would need no comparing, but would put every `asOf` through the log.

**Test.** `SnapshotsTest.aSnapshotOutlastsAnOutageThatIsLongerThanAnyLease` and `aNodeThatWasAwayLearnsThatASnapshotWasClosed`.

**Cost.** The heartbeat and the nodes' messages changed, and a checkpoint ends with the holds. One without them is read as before. The snapshots of a process that is killed last five minutes, and not 10 s.
A pin that lasts brings on a checkpoint, at most every 10 s.
