# Failed redials put an election off for ever

**Found by** an independent model tester, before its release. All nodes of the main site were killed, and one mirror was full. `take-over` was refused for as long as it was tried: "A quorum of the main site answers". 0.7.0 took over at once.

**Cause.** When its link to the leader closes, a node stands after 10 ms. [Our choice of a fit leader](the-leadership-went-to-an-unfit-node.md) added 150 ms for one that is catching up. But a real node reports the link down again at each failed redial, every 100 ms, and each report set the timer anew.
So such a node followed a dead leader for ever. Voters that were all catching up would never have elected another. The simulation missed it, and so did a record of 483,466 commits.

**Fix.** A closed link only ever brings the campaign forward.

**Test.** `ElectionTest.votersThatAreCatchingUpElectALeaderThoughEachRedialFails`.
