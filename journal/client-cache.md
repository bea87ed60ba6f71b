# The client's cache

All figures come from `microbench` (its README has the commands) or `./keelson bench`, on a 32-core AMD EPYC that
other builds and clusters kept at a load average of 50 to 106. Counts and shares can be trusted. Times are upper bounds.

## Checking a read set without a record of changes

The first plan kept a chain of applied change batches for open transactions to walk. It needed a second way to check
after a gap and for untracked pages, and a rule that held back `Forget` while any transaction might have read the page.
It was not built. A read is still current exactly if the object's newest version is no newer than the snapshot, and each
cached page already has those numbers. So a check compares numbers, for pages verified far enough, and asks the servers
about the rest with `Fetch(since = snapshot)`. Eviction, cold pages, new sessions and the cache file became one case: a
page frozen at a number. Interest in an evicted page (I5) lives in the read set, not at the gateway. The price is a batch
of fetches when a transaction that is larger than the cache must advance.

A related shortcut proved unsafe on paper: filling the client's own allocated page across commits without looking. After
the first commit another client may create in it, below the next snapshot, where validation does not look. Only the
transaction that took the page empty skips the read.

## Layout and reads

A page is one array plus patches, so 2 GiB is some 80,000 arrays.

| nanoseconds a read | 5 MB (target 50) | 2 GB (target 300) |
|---|---|---|
| 32 objects a page, mean of each of three runs | 56, 190, 110 | 353, 263, 304 |
| scattered objects | 143, 324, 434 | 1,191, 1,152, 1,665 |

The three runs used different harnesses: transactions of 500,000 reads, then of 2,048 with a sleep between them, then
with a spin, which is today's. The spread within a run (52 to 201 ns for the 110) is wider than the differences, so
**neither target has been shown**, and scattered reads in 2 GB miss theirs by four times or more. Such a read follows
four dependent pointers (table, page, slot entry, value); it was not profiled. `TrafficTest` shows that a read allocates
nothing, apart from the growth of the read set.

With a full 2 GiB cache in a 4 GiB heap under G1, 48,000 transactions that replaced 68,000 pages in 20 s saw 39 pauses:
median 21 ms, longest 108 ms. That is over the 10 ms limit for the transactions that they hit. No other collector was tried.

## Eviction

Pages are evicted after S3-FIFO. LRU was not built, since a scan larger than the cache empties it by construction.

| working set, as a share of the cache | 25% | 50% | 75% | 90% |
|---|---|---|---|---|
| refetched after a scan of three times the cache | 0% | 0% | 0% | 2.7% |

## Filling and refilling

1,000,000 objects of 400 bytes, three local nodes, no TLS.

| | measured | target |
|---|---|---|
| cold fill, eight runs | 191 to 455 MB/s, median 234 | 200 |
| loading, one thread / four | 77,000 / 218,000 objects a second | 200,000 |
| restart with a cache file after 1% changed | 1.05% of the bytes, in 1.2 to 1.3 s | under 3% |
| all of them rewritten under an idle client | the cache stayed at 418 MB, and the session held | bounded |

## Stale pages, one at a time

The gateway sends changed values within a byte budget and only marks the rest. The first version (3d2b026) refetched one
stale page per miss. A `spiral` run with far more sharing than Keelworks has (`--workstations 100 --objects 200000 --rate
200`) showed what that does once clients fall behind: a round trip for nearly every page, also while a reservation keeps
others waiting. Now (15145fe) a miss takes the other stale pages along, and a retry fetches what its last attempt read before
its body starts.

| one run each | misses a transaction | requests a transaction | commits a second | attempts, mean and worst |
|---|---|---|---|---|
| one page a miss | 34.4 | 40.5 | 111 | 1.82, 3 |
| together | 1.2 | 9.0 | 141 | 1.97, 3 |

The guess that those round trips were the whole trouble was wrong: the second run still fell behind its 200 a second,
with waits of over 10 s. The cause of the rest was not found.

## Starting on the cache

`read` and `update` start without a sync unless the cache is over a second old, bodies average over 5 ms, or over 40% of
such starts fail. `peak-a` with 100 workstations then made 1.38 requests and 1.04 attempts a transaction. Syncing first
needs at least 2 requests; it was not run for comparison. The thresholds are untuned.
