# A wrong clock dates commits on slow links

**Found by** an independent model tester, in the rule that only clocks heard lately vote. It is still open, and has no program in the tests.

**How it shows.** Three nodes have round trips of 560 ms. After an outage node 1 starts an hour ahead, with node 2, and node 3 starts 12 s later.
Once node 1 leads, every commit is dated an hour ahead (two runs of two). Three clocks that were ten minutes behind, and were set right, were likewise ignored. At 200 ms the times are right. Earlier code committed nothing on such links.

**Cause.** `ClusterClock.onReading` takes only a peer's first slow reading, and that stops voting after 2 s. So the two right clocks never vote together.

**Not tried.** Taking slow readings as ranges, as quick ones are. The program needs a proxy that delays the links between nodes, which `Cable` cannot do.
