# A wrong clock dated commits on slow links

**Found by** an independent model tester, in the rule that only clocks heard lately vote.

**How it showed.** Three nodes had round trips of 560 ms. After an outage node 1 started an hour ahead, with node 2, and node 3 started 12 s later.
Once node 1 led, every commit was dated an hour ahead. Three clocks that were ten minutes behind, and were set right, were likewise ignored.

**Cause.** `ClusterClock.onReading` took only a peer's first slow reading, and that stopped voting after 2 s. So the two right clocks never voted together.

**Fix.** A slow reading counts, as a range, once the link has been slow for about as long as the reading took.
A node whose own clock is outvoted takes from each range the time that it has reached, and no longer the end that is nearest to its wrong clock.

**An option not taken.** Taking every slow reading as a range. One that waited out a pause of 10 s would agree with a clock that is 5 s ahead, and so decide a tie for good.

**Tests.** `oneClockThatCameBackWrongLosesOnSlowLinks` and `clocksThatAreMendedCountOnSlowLinks` in `ClocksTest` fail without the fix.

**Cost.** None. A leader with a wrong clock can still be off by a link's delay, since nobody knows how a round trip divides.
