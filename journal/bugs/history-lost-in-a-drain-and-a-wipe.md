# A drain, a crash and one lost disk together cost the history

**Found by** the simulation, once an independent review had an excuse taken out of `Drills.drainInARush`. It was not shown on real processes. No present value was lost.

**How it showed.** Three commits wrote one object as their shard moved from nodes 1, 2 and 4 to 1, 2 and 3. They were staged only on nodes 1 and 4. Node 4 crashed, and node 1 lost its disk.
Afterwards the history began at the last of the three (seeds 323 and 3475 at `5c2149c1`).

**Cause.** Node 4 returned behind the shard's floor, so it had to copy the shard. It applied the three commits on the way, which used up their staged writes. But a shard that is being copied
[was left out of the history's files](a-copy-pushed-out-the-history.md), and an exact version was looked for only in the newest generation. So after one checkpoint nobody had the first two.
Nodes 2 and 3 asked a moment later, were told that those had been replaced, and skipped them.

**Wrong guess.** That the leaving replica was let go too soon. The move only made the timing likely: the test needs none.

**Fix.** One rule: whatever a replica applies goes into its history's files, also while it copies, and a peer that asks for an exact version is answered from there. Only the copy itself is left out.
The floor already [waits for a majority to have the history](the-floor-passed-unsaved-history.md), so no write above it is now given up.

Keeping the staged writes until the floor passes was rejected. A new disk that had fetched them and forgotten them would still have answered first that they were replaced.

**Tests.** `HistoryInAMoveTest.theLastReplicaWithSomeWritesKeepsThemThoughItMustCopyTheShard`, and `HistoryTest.whatIsAppliedDuringACopyOutlastsARestart` in the server. The drill has lost its excuse.

**Cost.** What is written to a shard during its copy is in that node's history twice, as applied and as fetched afterwards, and counts twice against its share.
