# A drain, a crash and one lost disk together cost the history

**Found by** the simulation, once an independent review had an excuse taken out of `Drills.drainInARush`. It is still open, and has not been shown on real processes. No present value was lost.

**How it shows.** Three commits write one object in the log entry that moves their shard from nodes 1, 2 and 4 to 1, 2 and 3. They are staged only on nodes 1 and 4. Node 4 crashes, and node 1 loses its disk.
Node 4 returns and serves all three versions, but afterwards the history begins at the last of them.

**To see it.** Take the call of `setTooManyLack(true)` out of that drill. At `5c2149c1`, seeds 323 and 3475 then fail. The drill keeps its excuse until this is fixed.

**Cause.** Not established. A guess is that the replicas jump to the third commit without the other two.
