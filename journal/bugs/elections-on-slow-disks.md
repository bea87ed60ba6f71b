# With fsyncs of 2 s an election took up to a minute

**Cause.** A candidate asked for votes only after its fsync. Meanwhile the others won pre-votes and stood in the same term, so the vote split. Its wait of 200 ms had also run out before it had asked.
Only the backoff ended that, after five or six terms of several fsyncs each.

**Fix.** A candidate asks at once, and leads only when its own term is on disk too. A node does not stand again while its term is being written. Its wait begins after that fsync, and is longer by three times what that took, up to 10 s.

Asking early is safe. A candidate that forgets its term in a crash has not led in it, and its voters give no second vote in that term.

Seconds from a leader's crash to the next leader in the simulation, as the median and the worst of 15 moments. An fsync takes from half to twice the time given, and 5 s at most. The parts of the fix were not measured apart.

| nodes | fsync | before | after |
|---|---|---|---|
| 3 | 0.5 ms | 0.14, 0.43 | 0.03, 0.42 |
| 3 | 0.2 s | 2.1, 2.8 | 0.5, 0.8 |
| 3 | 1 s | 12.6, 16.7 | 3.3, 5.2 |
| 3 | 2 s | 37.6, 48.4 | 6.9, 8.7 |
| 3 | 4 s | 66.8, 79.6 | 12.6, 16.8 |
| 5 | 0.5 ms | 0.13, 0.34 | 0.02, 0.39 |
| 5 | 2 s | 37.5, 70.3 | 6.1, 9.4 |
| 5 | 4 s | 79.0, 131.5 | 11.8, 16.5 |

**Tests.** `SlowDisksTest.anElectionTakesAFewFsyncs`. `ElectionTest.candidateLeadsOnlyOnceItsTermIsDurable` replaces the test that a candidate *asks* only then.

**Cost.** A node whose disk sticks between its pre-vote and its vote now takes the others' votes, and they wait one timeout before they elect another.

**An independent model review** held this against I9, and kept it. What the early request changes, and why each is harmless:

| new state | why no commit is lost |
|---|---|
| Others have voted in a term that the candidate forgets | It never led there: `onVote` needs the term on disk, also where the others are a majority without it. The next incarnation draws other ballots, so late votes do not count, vouched for or not. Its own vote in that term was never cast, so it may give it to another |
| The request names entries that are not on disk | The term's record follows them in the one log, so they are on disk before it leads. Its log cannot change meanwhile, since following ends the election |
| The request counts a change of voters that is not on disk | A hearer learns only of the change before that, which was committed before this one was appended |
| Its own vote is made before the fsync, and says whether it was rejoining then | `isWon` is given the present state. A vouching in between costs one more election |
| It answers quorum reads with a term that it may forget | A higher term only keeps the answer from counting |

Voters still vote only once the term is on disk, and the rule for re-forming still compares incarnations with the pre-vote's. A rolled-back disk forgets terms anyway.
The replaced test guarded a means, and its successor guards the end. `votesForATermThatTheCandidateForgotElectNobody` and `candidateWhoseDiskSticksIsPassedOver` script the new states. No model checker was run.

**Left.** A pre-vote still waits for the node's pending fsync, which keeps a stuck disk from standing and is about half of what remains.
