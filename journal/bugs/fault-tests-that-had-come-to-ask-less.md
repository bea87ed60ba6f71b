# Fault tests that had come to ask less

**Found by** an independent model tester, who compared the tests with those of 0.5.0. We had weakened four while fixing other bugs. Each is now as strict as it was.

| test | how it asked less | now |
|---|---|---|
| `HistoryTest.aNodeWithNoRoomForAPinStopsWaitingForIt` | It had failed, and we made it fill the disk at the first request only | It fills it at each request |
| A silent client's snapshot, in `HistoryTest` | Its replacement did not read `oldest()` | It does |
| Ten tests of short room, and the server's `lackOfRoomTakesOnlyAsMuchAsItNeedsAndForgetsNothing` | The shortage had become another program's, which the node treated more patiently | The ten run with both kinds, and the server's with the node's own |
| Tests with a puppet node | They ran only at the newest cluster version | `NodeTest`, `ClientConnectionsTest` and `PeerLinksTest` also run at the version of an unfinished upgrade |

## What that had hidden

**History was lost that 0.5.0 kept.** Three of the ten failed. A node whose own data left it short of room asked for a higher horizon at once, and a majority sufficed. So a successor that was short for eight seconds erased the history that the drained node still had.
That rule had come with [the notice](nodes-fetched-history-without-a-fault.md), and is deleted. Whoever took the room, the horizon rises at once only when no replica can keep a commit, and for a majority after five minutes.
That test then still failed. A node fetches history only into room that has been free for a minute, but a move waited only 15 s. During a move it now takes any room.

**A full node asked for a snapshot every 30 s,** though it could not keep it. That request raced with the moment at which the first test frees the disk. The restored test happened to pass on four seeds, so `aFullNodeAsksForASnapshotAgainOnlyOnceItHasRoom` shows it. The node now waits for room.

**Cost.** With unequal disks, the oldest history may be on one replica alone, as in 0.5.0.
