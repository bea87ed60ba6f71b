# Updates that queued for one object timed out as if the cluster were silent

**Found** during the work on [the commit window](../measurements/commit-window.md). A script of the simulation shows it, which offers 67 updates a second to an object that takes 25.

**Cause.** A request for a reservation has no answer until its grant. So a queue that was longer than the timeout looked like silence, and updates threw `UnavailableException` beside a healthy cluster.
One that was granted at the last moment took its turn, and then had no time left to commit.

**Fix.** With a tenth of its time left, or 1 s at most, a waiting update asks for a read index. If a quorum answers while the reservation is still queued, the update gives its place up and throws `OverloadedException`.
Otherwise it waits on, as before.

**What failed.** Judging by the answers that the session had lately seen left a few timeouts on many seeds. A parked commit is answered seconds after it was sent, and each such answer puts off the session's own probe.

**Cost.** An update that would have been granted in that last second is refused. If a round trip takes longer than the time left, it still throws `UnavailableException`.
The queue is no shorter, and the refusal comes late. A client of 0.5.0 behaves as before.

**Tests.** `NearCapacityTest.tooManyWritersOfOneObjectAreRefusedAndDoNotTimeOut` fails without the fix, and passes on 52 seeds. `aQueuedUpdateIsRefusedOnlyWhileAQuorumAnswers` keeps a lost quorum apart.
