# A time that had been answered was refused once the history was cut

**Found by** the simulation.

**How it showed.** Clocks had been fast and were mended, and later there was an outage. A time in the outage led to the last commit before it. After the oldest history had gone, the same time had "no sure commit".

**Cause.** A time was judged by the dates of the commits that were still kept. What the dropped ones might have shown was guessed from the history's age, which leaves out outages.
Also, a leader did not apply its batches' times to its own ledger, so it could judge otherwise than the next leader.

**Fix.** The ledger keeps the dates of each epoch's first and last commit, so the judgement no longer depends on what is kept. The guess is deleted.
Epochs that an earlier release began are dated from their records, as before.

**Test.** `ClocksTest.aTimeInAnOutageKeepsItsCommitWhenTheHistoryIsCutAfterClocksWereSetBack`. The simulation and the torture run now fail if an answered time is refused.

**Cost.** About 25 bytes in the ledger for each of the last 10,000 epochs, which each `commitAt` is sent. It no longer reads two records for each.
