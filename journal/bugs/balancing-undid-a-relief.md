# Balancing sent a replica back to a node that declines large commits

**Found by** a model, as a lead from reading the code. A simulated test then showed it.

**How it showed.** A node had room for its shards but not for one large commit. It gave up a replica, and within a minute was given one back.

**Cause.** A node reports the room that it lacked for only 5 s. Balancing asked only for twice the shard's size.

**Fix.** The leader remembers the most that each node has lacked, and balancing leaves it that much besides.

**Test.** `ReliefTest.replicasDoNotReturnToANodeThatHadNoRoomForACommit`.

**Cost.** A new leader does not know it, so a replica can go back once in each term.
