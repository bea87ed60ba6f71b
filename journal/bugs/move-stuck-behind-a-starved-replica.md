# A move never ended if one of its replicas was starved (K64)

**Found by** a run of CI: `UnequalDisksTest.replicasLeaveFullNodesForThoseWithRoom` failed in 3 of 26 runs.

**Cause.** Two waits could not end. `Placer.awaitsHistory` waited for every replica to be ready, and a starved one can get room only
by the next move. And a starved replica declined every read of its past, so a peer that fetched history or a pinned snapshot never had
an answer from all replicas.

**Fix.** The move does not wait for starved replicas, as long as another has the history. A starved replica serves its past up to
where it was last whole, and tells a fetching peer that it lacks what came later.

**Wrong guess.** A first trial had the starved replica call all its history too old, which is untrue of what it has pinned. It also left
the move stuck for as long as a snapshot was open that only the leaver had.

**Test.** `FullNodesMoveTest`. All three cases fail without the fix, and the third fails with the trial.

**Cost.** None.
