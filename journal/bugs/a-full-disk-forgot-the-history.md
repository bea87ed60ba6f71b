# A disk that was full for a moment forgot the history (K51)

Found by an independent model tester. The rest came from reading the code while fixing it.

**How it showed.** A node that was full for 10 s never fetched its history again, and was called healthy. Two such nodes and one new disk left none.

**Cause.** History that went for lack of room was marked as forgotten, like history that had aged. All of it went at once, even where that could not make room.

**Fix.**

- Only age and the share forget. What went for lack of room is a hole, and is needed again as soon as there is room for more than did not fit the last time. Without that margin a small disk would fetch and drop for ever.
- Only as much goes as is needed, oldest first. A disk that would be full even without its history keeps it, unless the node has no room left to work in.
- The commits from just before a disk filled are still saved, from the reserve. Their file used to be skipped, on every node at once if they shared the cause.

**Left as it is.** A node whose disk simply has room for less history than its peers' is healthy. Most nodes of a cluster that is over 70% full would otherwise be degraded by turns.

**Tests.** `whatAFullDiskHadToDropIsFetchedBeforeTheNodeIsHealthy` and `itSurvivesEveryDiskBeingFullForAMoment` in the simulation, and `lackOfRoomTakesOnlyAsMuchAsItNeedsAndForgetsNothing`.

**Cost.** A full data folder may pass its limit by one more checkpoint's history.
