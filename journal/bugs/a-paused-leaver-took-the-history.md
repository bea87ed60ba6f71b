# A pause of a node that was being drained erased the history

**Found by** an independent model tester.

**How it showed.** A cluster moved from one machine to three. The old one was paused for 6 s while the others fetched from it, and the whole history and an open snapshot were lost.

**Cause.** A silent node that is being drained counted as dead at once if its shard had a second replica, though that one had only the present.

**Fix.** It counts as dead at once only if a replica that stays has all the history, the commit log included. Otherwise it has the five minutes of any other node.

**Test.** `HistoryInAMoveTest.theOnlyHolderOfTheHistoryIsWaitedForThoughItPausesWhileItIsDrained`.

**Cost.** Draining a dead node waits until it has been silent for five minutes, if no other replica of one of its shards is sure to have all the history. That takes a history that has been cut, and replicas that were all filled since it died, or were filled earlier and have restarted.
