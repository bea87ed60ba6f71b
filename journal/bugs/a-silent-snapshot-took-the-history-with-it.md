# A silent workstation's snapshot took history with it when it gave way

**Found by** reading the code once [killed processes' snapshots were kept](a-closed-connection-ended-a-snapshot.md), and shown in the simulation.

**How it showed.** Room ran short on every node. Dropping a snapshot that had been silent for five minutes was enough, yet most of the history went in the same moment.

**Cause.** `Retention` dropped what the snapshot had held for its age, and then made room by a budget that did not show that yet. It waited for a new budget only after some kinds of drop.

**Fix.** It waits half a second after any part or copy has gone, before it drops more for room.

**Test.** `HistoryTest.theSnapshotOfAKilledProcessGivesWayBeforeAnyHistory` in the simulation. **Cost.** That half second.
