# Nodes fetched history without a fault, and `oldest()` was wrong

**Found by** an independent model tester, on 0.5.0. The fetching was a known issue with no known cause.

**How it showed.** Under steady writes on disks that the data filled to 60%, `status` said that nodes were fetching history, and the commit after `oldest()` was too old 332 times in 30 s.

**Cause.** A node asked for a higher horizon only for age and share. For room it just dropped spans. A merge then gave room back, and it fetched them again. Where all had dropped them, the horizon followed up to 30 s later.

**Fix.** A node gives 1.5 s of notice before it drops history for room. The horizon rises once most replicas of a shard have given it.
A node fetches history again only into room that its own checkpoints and merges have left free for a minute.

That alone would let another program on two disks erase history which the third replica has. So a shortage that others have caused within the last five to ten minutes raises the horizon only when *all* replicas have it.

**What failed.**

- A span under notice was joined with the next one, and so never went.
- The tester's program still failed twice in three runs, with a few wrong answers or some hundred fetched versions. By reading, files written from the reserve went after five seconds without notice.
  They now do that only on a full disk, and the program has passed since. I did not catch that path in a trace.

**Since then,** [full disks give notice too](full-disks-dropped-history-without-notice.md), and [a majority's notice no longer suffices](fault-tests-that-had-come-to-ask-less.md). The known issue was seen on disks of 24 GB at 40,000 updates a second, which I did not repeat.

**Cost.** Room is made up to 1.5 s later, and writes that have outrun it wait that much longer. With unequal disks the history is as long as most replicas can keep, at once and not after five minutes.

**Tests.** `HistoryShortOfRoomTest`, all of which failed before, and the server's `historyThatHasOutgrownItsRoomWaitsForTheHorizon`.
Torture seed 811 once lost history after `small-disks`, with options that were not recorded. With `small-disks` and `kill` it lost none in two runs. The first, on overloaded cores, had one call time out. The second passed.
