# A drain gave up a baseline's last sound copy

**Found by** an independent model tester, who saw it once on real nodes, and suspected a second way.

**How it showed.** A was dead and being drained, and B and C each had a flipped bit in a baseline. The drain ended in 18 s, and A's successor never got the baseline. In the simulation it also ended when B, which had found its damage, was restarted.

**Cause.** The leader let A go on the word of B and C. But a replica says that it has a baseline until a read finds the damage, and a restart forgets that.

**Fix.** A former replica that is not running is let go only once the replica that joined last has every baseline, and no replica says that it lacks one. The newcomer's fetch has read each version and checked it. A node that has just returned is kept until those that lack a baseline have asked it.
Storing the marks of damage would not have helped where nobody has noticed yet, so they stay in memory. After a restart, `status` overlooks such damage until the scrub has found it again.

**Cost.** With baselines, draining a dead node waits for its successors, also while one of them is down or has no room. Revoking the node ends the wait.
A drain that only lowers the number of replicas has no newcomer, and still goes by the word of those that stay.

**Wrong guess.** The first test flipped bits in history files while a store snapshot still had the value, so nothing was damaged that the baseline needed.

**Test.** `DamagedHistoryTest.aDeadNodeWithTheLastSoundCopyIsNotDrained`. Both cases failed before.
