# A refused request ended everybody's lapsed locks

**Found by** [a model review](../decisions/lapsed-locks.md#an-independent-model-review).

**How it showed.** Soon after a fail-over, one client asked for more locks than a shared limit allows. It was refused, and colleagues who returned in time had lost their locks.

**Cause.** The sequencer ended all lapsed locks to make room, without asking whether that would be enough, or whether the objects were free at all.

**Fix.** It now looks at the limit last, and ends them only if the request's pages would then fit. The limit on holders' lanes is still not worked out beforehand. It takes two million lanes under one name.

**Cost.** A request that is both over a shared limit and in another's way now names the other holder.

**Test.** `LateHoldersTest.aRequestThatASharedLimitRefusesAnywayEndsNobodysLocks`.
