# No leader across a long round trip (K69)

**Found by** an independent model tester.

**How it showed.** With one of three nodes dead and another 180 ms away, no leader was ever elected.

**Cause.** A pre-vote was begun anew every 100 to 150 ms, with a new ballot, so its answers always came too late. The other timeouts had the same flaw. Only some backed off, and a leader's first message reset them,
so a leader whose first step was long was deposed in every term (K67).

**Fix.** A pre-vote is repeated with the same ballot and never given up. Every other timeout of Raft doubles with each term, until one has worked for 3 s (`Patience`). They run on a clock that leaves out the node's own pauses,
so a long step that every node takes deposes nobody.

**A wrong guess.** Backing off pre-votes too would have made every long outage end with a long wait, since they fail for as long as nodes are down.

**Tests.** `PatienceTest`: round trips up to 3 s, and steps up to 8 s.

**Cost.** If a leader freezes within 3 s of an election that itself closely followed another, the others wait twice as long. A leader whose connections close is still replaced at once.
