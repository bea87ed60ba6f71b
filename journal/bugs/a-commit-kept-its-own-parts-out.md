# A commit kept its own parts out of the staging area

**Found by** the random simulation, on seed 1, once tables had more objects. Dropping a table's copy was refused for ever on an idle cluster, with "too many writes waiting".

**Cause.** A node takes a part while its staging area is within the bound, whatever the part's size. This commit's first part passed the bound alone, so its second was refused, the first was dropped, and the next attempt did the same.
That seed's area has 15 KB. A real node's has megabytes, and a commit that large leases its room and comes in pieces. So we do not know that a real node could meet this.

**Wrong guess.** The trace was full of credits that were refused as invalid. The simulated gateway grants none, and the client goes on without.

**Fix.** A commit's own parts do not count against it.

**Cost.** A node whose area is full looks through its shards for each part that it refuses.

**Test.** `SmallStagingAreaTest`.
