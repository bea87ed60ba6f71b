# A move never ended beside a starved and a dead replica

**Found by** an independent model tester.

**How it showed.** Of three replicas one was full, one starved and one dead. Two nodes with room were added, and the shard never took a write again.

**Cause.** The full one, which was the last whole copy, was relieved first. Its move could end only once a majority of the starved, the dead and the new replica had checkpointed.

**Fix.** A replica is relieved only if the sound ones that stay are a majority with the new one, so the starved one goes first.
A drain or a death can still lead to that state. So [the rule for two copies](two-copies-and-a-death-in-a-move.md) now holds whenever dead and starved replicas leave the sound ones short of a majority:
a sound leaver takes a dead one's place, and one that is starved or dead is let go once the sound ones have checkpointed.

**Tests.** In `ReliefTest`: `theLastWholeReplicaIsRelievedOnlyAfterTheStarvedOne` and `aMoveEndsThoughOneThatStaysIsStarvedAndTheOtherIsDead`.

**Cost.** None. As before, a move waits for a silent replica until it is drained or five minutes have passed.
