# Distant writers of a hot object queued for many rounds

**Found by** CI. An unrelated commit shifted the simulation's schedule, and `DeckPlanTest.distantWritersGetThroughAndLeaveMostChangesAlone` measured a median of 2,269 ms, against eight round trips of 240 ms.
It failed on 9 of the seeds 1 to 20.

**Cause.** A trace showed that each update took two attempts, and waited up to 3 s for its grant. Distant readers share a [round](../decisions/a-third-for-slow-updates.md), but writers of one object cannot.
Each took a round of 250 ms and a pause of 500 ms, so 1.33 passed a second. Random arrivals of one a second load such a queue to three quarters, and time in which no round was wanted was lost.

**Fix.** `SlowRounds` saves up to 3 s of the time in which a round stood open and unused. A waiting writer that defers, which is a small update of a hot object, spends it to shorten a pause, down to the round's own length.
A round that opens early is open to readers too, so writers cannot starve them.

| shortest pause | seeds that fail | how |
|---|---|---|
| Two lengths, as before | 9 of 20 | The distant median |
| Half a length | 1 of 24 | The near median, 128 ms against 80 |
| One length, for every slow writer | 1 of 50 | The near median, 111 ms. It also fails `ReservationsTest`, which demands a whole pause before a writer that does not defer |
| One length, once the writer has waited for three | 5 of 40 | The distant median |
| One length, for writers that defer (kept) | 1 of 30 | The near median, 111 ms |

**Cost.** In a burst of distant writers, near updates of that object have half of the time, not two thirds. Over any long stretch they still have two thirds.

**Test.** `ReservationsTest.aBurstOfSlowWritersShortensThePausesByTheTimeThatRoundsLeftUnused`. `DeckPlanTest` is unchanged.
