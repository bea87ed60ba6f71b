# A bulk load behind a site node seemed to stand still

**Found by** the simulation in CI, on seed 1169 at `17c118b5`: "a bulk load falls behind its round trips".

**Wrong guess.** The trace showed pages fetched twice, so the load seemed to have used up its allowance of pages by refetching.

**Cause.** A print in `BulkLoad` showed the opposite: 1.2 s into a batch of 2,800 objects, it had counted none of the answers that the trace has.
The client was behind a site node. `Workload` counts a batch's steps through `Tap.onAnswer`, which only gateways call. So the checker is blind there, and the client was making progress.

**Not fixed.** Later commits shifted the seed, so it passes, but another will fail in the same way. `SiteMachine` must tell the taps of its answers to fetches that are no guesses,
and somebody else must check that change with a planted stall.
