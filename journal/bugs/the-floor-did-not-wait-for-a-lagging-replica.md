# The floor did not wait for a replica that was far behind

**Found by** the simulation, as seed 83715, during the work on 0.5.0. That seed passed at the release and at the six earlier commits that I tried, so I cannot show that it had this cause.

**How it showed.** One replica was down, the second was fetching what it had missed, and the third lost its disk. Afterwards the history began at that moment.
I scripted those faults with random timing. 9 runs of 300 lost history, all with a small bound on remembered changes.

**Cause.** A replica that lacks history [holds the floor down](the-floor-passed-unsaved-history.md), so that an absent peer can still apply its staged writes. The wait was bounded by the distance from the floor.
A replica that had missed more than that did not wait at all.

**Fix.** The bound counts the commits since the wait began. The earlier decisions were in memory already. All 300 runs then passed.

**Left open,** and [fixed since](a-long-absence-lost-the-last-copy-of-some-versions.md). The wait still ends, after half a million commits with a heap of 2 GB and a million from 4 GB. If the replica that is down has the only copy of some versions, not yet checkpointed, and stays away for longer, the history before them is lost.
A baseline is not, since a majority has it in a checkpoint. Without a bound, a dead node would exhaust every heap.
Applying the decisions in the returning node's own log would not do: it could not tell whether its shard was written between the end of that log and the floor. A fix needs the ledger to keep a window of decisions below the floor.

**Cost.** The ledger may keep that many decisions beyond those that it had.

**Test.** `HistoryUnderThreeFaultsTest`.
