# Round trips: starting on the cache, and overlapping the two durable rounds

Both were built both ways and run alternately, three times each, with 60 workstations for 8 s. The machine was shared, at load averages
up to 58, and several runs were swamped, so the counts are sound and the times are rough.

## A read-only transaction: one round trip or two

It must hear from a server after its body ends. It may also sync before the body (`54eee8c`), or start on the cache, sync when it first
touches a hot object, and run again if something that it read had changed.

| `peak-a` at 4,000 a second | requests per transaction | read p50 | per server core-second |
|---|---|---|---|
| start on the cache (kept) | 1.37, 1.34, 1.45 | 2.1, 518, 11.9 ms | 3,349, 2,613, 2,774 |
| sync first | 2.22, 2.20, 2.22 | 4.4, 228, 23.8 ms | 2,633, 3,257, 2,726 |

At this rate the servers' fixed costs hide the difference in CPU. Requests are what grows with load, and starting on the cache saves 38% of
them, for about 8% more runs of the body.

For updates we guessed the same and were wrong. In `peak-b` neighbours write all the time, and starting stale gave 1.56 to 1.69 attempts
in overloaded runs, against 1.18 to 1.37 with a sync first. Each client now measures how often its stale starts fail, and syncs first
above 40% for reads and 15% for updates (`f49d82a`). One threshold of 15% for both raised `peak-a` to 1.57 requests.

That held only while the servers were overloaded. A stale commit is turned away at the gateway for about what a sync costs, so one threshold of 50% now
serves both (`d7b941d`). `peak-b` at 12,000 a second, single runs:

| updates | workstations | requests per transaction | attempts | per server core-second | update p50 | workstation CPU |
|---|---|---|---|---|---|---|
| mostly sync first (`aae1009`) | 800 | 2.18, 2.21 | 1.23, 1.24 | 4,386, 4,260 | 11.7, 11.9 ms | 702, 698 µs |
| mostly start on the cache (kept) | 900 | 1.64 | 1.37 | 4,686 | 9.9 ms | 712 µs |

The second row also has Netty's pooled allocator, and fewer transactions for each workstation, so not all of its gain is the policy's.

## A read that has missed

The slowest read-only transactions are those that fetch: two round trips to a remote shard, and then two for the read index. But a `read` may take its place at any moment after it began, and under load
its gateway has finished a quorum read since the fetch arrived. The client now says which of its calls came after the start, and the gateway answers from that round (`1ecf21f`). It adds no message.

One pair of runs of `drift` at 2,000 a second, at once on the same cores of a busy machine, had a read p99 of 9.7 ms with it and 14.1 without, and the same median. Updates also differed by that much, so the gain is not shown over loopback.

We did not do the same for a reader of the deck plan, which asks for its read index first. It would have to validate the plan after its body, and about one in six would run again.
We also forgot that the simulation's check of syncs states the old rule. It failed on 2 seeds in 300, and now counts from the earlier call.

## An update: stage then order, or both at once

`1104f92` asks the sequencer as soon as the stage is sent. That breaks I1, so it only bounds what a safe version could gain.

| `peak-b` at 780 a second | update p50 | hot write p50 | per server core-second |
|---|---|---|---|
| in sequence (kept) | 6.9, 6.9, 7.0 ms | 9.3, 9.3, 9.5 ms | 646, 676, 573 |
| overlapped | 8.7, 5.3, 4.1 ms | 13.6, 7.4, 5.3 ms | 634, 642, 622 |

So it saves 2 to 3 ms of 7 at best, and no CPU. A safe version must hold the feed at each decision until its writes are known to be durable,
and recover the undetermined ones after a failure. A dead shard would then stall everyone for a while, which I8 forbids. It is the first
thing to try again if hot objects must change faster: their writers saturate once a commit takes about 16 ms.
