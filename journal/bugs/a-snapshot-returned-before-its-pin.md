# A snapshot returned before its pin was logged

**Found by** an independent model tester, on 0.5.0.

**How it showed.** A workstation's link was cut just after `snapshot()` had returned, for longer than the history reached. The snapshot was then too old, though no disk was full.

**Cause.** `snapshot()` only posted a heartbeat with the pin. `asOf` already waited until its pin was in the log.

**Fix.** `snapshot()` waits in the same way. If the horizon has passed its commit meanwhile, it takes a newer one.

**Cost.** One more round trip and a write to the sequencer's log for each snapshot. Clients of 0.5.0 keep the fault.

**Test.** `SnapshotsTest.aSnapshotIsPinnedBeforeItsClientCanBeCutOff`. `aSleepersPinIsLoggedThoughItsFirstWordIsLost` relied on the gap, and now sends its heartbeat itself, as a long transaction does.
