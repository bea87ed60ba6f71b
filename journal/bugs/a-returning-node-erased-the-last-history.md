# A returning node erased the last copy of the history

**Found by** an independent model tester, on 0.5.0.

**How it showed.** While C was fetching history that it had missed, A lost its disk and B crashed. B returned after five and a half minutes, and the history and a baseline were gone. After half a minute all was well.

**Cause, fix and cost.** Those of [two outages](two-outages-erased-a-baseline.md): B was replaced and let go for its silence alone.

**Test.** `LastCopyOfHistoryTest.aNodeThatWasTakenForDeadBringsThemBack`.
