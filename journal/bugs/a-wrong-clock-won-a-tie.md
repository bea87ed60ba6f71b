# The leader's wrong clock won every tie

**Found by** an independent model tester.

**How it showed.** Two nodes of three were vouched for after an outage. The leader's clock was then set an hour ahead, and so were its commits.

**Cause.** The median of an even number of clocks was whichever of the middle two was nearer to the node's own.

**A sibling.** A node with an empty disk sends no pulses, so a new database's first leader had heard no clock at all.

**Fix.** A node carries on the time that it has reached, by its steady clock. After a start that is the log's last time. A tie goes to the clock that is nearer to it, unless that would set the time back.
Votes carry the time of day, so a leader has heard those who elected it.

**Options not taken.** Waiting for pulses would delay a failover beside a dead node. Giving a tie to the leader unless its clock is seen to be set would let a clock that came back ahead date commits in the future, by any amount.

## What cannot be closed

Two nodes come back after an outage, and show 10:00 and 10:05. The last commit was at 9:00. Either the outage took 60 minutes and the second clock is ahead, or it took 65 and the first is behind.
The nodes see the same in both runs, and must commit in both. They take the earlier time, so the error is less than the gap since the last commit, and no commit is dated out of order or in the future.
`SlowClockAfterAnOutage` shows it. That proved true [only if every machine rebooted](an-outage-forgot-the-time.md).

**Tests.** In `ClocksTest`: `ofTwoClocksTheOneThatIsSetLosesWhoeverLeads`, `ofTwoClocksOneThatCameBackAheadOrBehindTheLogLoses` and `oneWrongClockDoesNotMisdateANewDatabasesFirstCommit`.

**Cost.** A number in each vote of protocol 6. In the case that stays, the slow clock now wins whoever leads, where it won only as the leader's.
