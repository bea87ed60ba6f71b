# A session's retries were all cut short

**Found by** running `SavesBesideThePlanTest` on other seeds. On one in 52, an edit that read a hot object took 24 tries to save.

**Cause.** The leader limits a quick reader to about what its workstation's turns usually take, and lifts that for the retry of one that ran out of time. It knows a retry by the next id. A session drew a random id for each try.
So a slow try among quick turns of the same client, such as those of its own failing saves, was cut short every time.

**Fix.** A try's reservation takes the id after the lost one's. From the third on it also asks for more time, up to a second, since the leader gives all readers only a share of what they ask for.

**Wrong guess.** [An earlier attempt](../measurements/a-sessions-retry-keeps-its-id.diff) had the same idea, and was dropped as no cure. It took the id from the lost reservation, which reports 0 once it has ended.

**Cost.** A repeated try may hold up the hot object's writers for its whole length, as an update's retry does.

**Test.** `SavesBesideThePlanTest.aSlowEditAmongQuickUpdatesOfItsOwnClientIsSavedWithinAFewTries`. Two quick updates before each try stage it: 16 to 21 tries on four seeds before, and at most 4 on twelve after. The growth of the time has no test of its own.
