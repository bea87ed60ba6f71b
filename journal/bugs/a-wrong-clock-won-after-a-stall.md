# One wrong clock dated commits after a stall

**Found by** an independent model tester. The simulation found a sibling once it stopped excusing a single wrong clock.

**How it showed.** The leader's clock was an hour ahead, and all three nodes were paused for three seconds. The next commits were dated an hour ahead, and true times around them were refused.

**Cause.** A node used its own clock whenever most of its peers' readings were over 2 s old, and the first pulses after a stall take too long to count.
The sibling: where a peer's clock ran fast, a quick round trip came out below zero, and no reading counted.

**Fix.** A clock that fresh readings had outvoted stays outvoted by the old ones. A round trip below zero counts.

**A second sibling,** also from the simulation. Readings that had waited out a short pause outvoted a right clock, and dated a commit a third of a second early. A reading now stands for any time within its round trip.

**What stayed.** A leader that had yet to hear its peers' clocks had only its own. See [a-wrong-clock-won-a-tie.md](a-wrong-clock-won-a-tie.md).

**Tests.** `oneWrongClockMisdatesNothingWhileItsPeersPulsesStayAway` and `readingsThatWaitedInAShortPauseOutvoteNoRightClock` in `ClocksTest`.

**Cost.** None.
