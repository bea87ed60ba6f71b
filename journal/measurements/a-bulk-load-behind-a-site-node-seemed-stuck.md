# A bulk load behind a site node seemed to stand still

**Found by** the simulation in CI, on seed 1169 at `17c118b5`: "a bulk load falls behind its round trips".

**Wrong guess.** The trace showed pages fetched twice, so the load seemed to have used up its allowance of pages by refetching.

**Cause.** A print in `BulkLoad` showed the opposite: 1.2 s into a batch of 2,800 objects, it had counted none of the answers that the trace has.
The client was behind a site node. `Workload` counts a batch's steps through `Tap.onAnswer`, which only gateways call. So the checker is blind there, and the client was making progress.

**Fix.** `SiteMachine` tells the taps of its answers, and `Workload` counts them by the same rule as a gateway's: pages that were asked for, and no guesses. The limits in `BulkLoad` are unchanged.

**Test.** `SitesTest.tapsSeeEveryPageThatASiteNodeAnswers`.

**Left.** With this change, seed 1169 at `17c118b5` keeps its pace for 14 s of that batch, not 1.2 s, and then still fails. So the first guess was partly right, and here the checker is.
`Fetcher.prefetch` asks for large values only on pages that are still cached, and a tiny cache has evicted them by then. Each large value then costs its page again, and a round trip of its own.

Counting answers of one page as steps, while the batch averages two, was tried on that seed and dropped. The load then failed at its limit of one page for each object.
It has [a fix of its own](../bugs/a-batch-fetched-its-pages-again-and-again.md).
