# Guesses and `Forget`s share requests and packets

**This still holds.** It took `swarm` from 4.0 requests a transaction to 3.4, and left `drift` at 2.5. The goals of 2.2 and 1.6 are missed, and no gain in CPU showed.

## The problem

On separate servers the network filled first, and a gateway made about one send for each request that it answered. [The requests were counted](../measurements/why-each-request-is-sent.md):
guesses and `Forget`s already left in the packet of another request, but the guesses' answers came back in their own. And on an uneven link read-ahead switched itself off, so that misses rose just when they cost most.

## What was built

No message changed, so clients and nodes of 0.6.0 take part as they are.

| change | code | by itself |
|---|---|---|
| A guess that comes right behind another call waits up to 15 ms for that call's answer, and leaves with it | `Fetches` | Not measured apart. At most the 0.26 guesses a transaction that go with a read index or commit, in `drift` |
| A miss takes up to three guesses of its own shard into its fetch. A dead shard then fails nothing more than the miss itself | `GuessSender.takeToGoWith` | `swarm`: 4.45 requests to 4.13, in two unlike local runs. Nothing in `drift`, whose guesses lie on other shards |
| A `Forget` waits for a request, and follows the last by 0.1 s for pulled pages and 1 s for evicted ones. The gateway drops what has piled up for those pages before it answers | `ForgetPace` | The rest of `swarm`'s gain, by subtraction |
| An answer is late only past twice the lowest *mean* of 16 calls, and not twice the shortest call | `Distance` | The only change that should lower `drift`'s waits, below. In `DistanceTest` an uneven link counts as queueing for under 2% of the calls |
| A read may use a read index that was asked for since its *first* call, and not only its last. A `Forget` just before the read index had spoilt that | `RecentCalls` | Not measured apart. By estimate a quarter of a round trip on average, and none at the median |

## Figures

`c5c6e357` against that with these changes, in turn on a virtual machine of 32 cores, with both workloads side by side on 16 each. Every answer was right.
**The host starved the first three runs,** marked †, so only their counts mean anything. The runs are short and light, and count the compiler.

    b="./keelson bench --nodes 5 --server-cores 6 --server-heap-mb 2000 --warm-up-seconds 20 --seconds 12"
    $b --workload drift --workstations 200 --round-trip-ms 3 --jitter
    $b --workload swarm --workstations 120 --busy-update-share 1 --tls

| for each transaction | `drift` before | after | `swarm` before | after |
|---|---|---|---|---|
| Requests | 2.53†, 2.55†, 2.52 | 2.54†, 2.50, 2.52 | 4.12†, 3.98†, 3.99 | 3.36†, 3.38, 3.33 |
| Waits for data | 0.91†, 0.84†, 0.73 | 0.67†, 0.66, 0.71 | 1.42†, 1.09†, 1.07 | 1.05†, 1.06, 1.05 |
| KB shipped | 25.1†, 25.0†, 25.0 | 24.6†, 25.2, 25.1 | 41.1†, 44.0†, 43.2 | 39.0†, 40.1, 40.4 |
| The nodes' writes to sockets, their own traffic included | 5.0†, 5.6†, 6.3 | 6.1†, 6.1, 6.1 | 5.6†, 6.5†, 7.9 | 7.7†, 7.8, 7.6 |
| Transactions per server core-second | 1,105†, 1,080†, 1,352 | 1,202†, 1,365, 1,324 | 575†, 577†, 798 | 696†, 783, **716** |
| Read p50/p99, ms | 24/99†, 18/60†, 12/40 | 12/39†, 12/39, 12/39 | 23/215†, 10/79†, 2.6/15 | 2.7/15†, 2.4/15, **2.7/19** |
| Median read, in bare round trips | 4.4†, 4.0†, 3.7 | 3.8†, 3.6, 3.7 | | |

Against the one quiet run before, latency and CPU are level, and `swarm`'s last run was a tenth worse. Why `swarm` ships 7% less was not traced.

## What was not kept, or not built

- **More popular pages** ([the diff](guesses-share-packets-more-popular-pages.diff)): news once a tenth of the sessions miss a page, and full credit however late it is read. We expected `drift`'s misses to fall by a third at little cost.
  In one local run with 110 workstations, on overloaded cores, waits fell from 0.65 to 0.61 and bytes rose from 27.9 KB to 31.3. Only half of those pages were read. It was not tried with a roomy cache.
- **One message that wraps a request, its guesses and its `Forget`.** It would count as about 1.9 requests in `drift` and 2.5 in `swarm`, and send the same packets as now. So it would change the protocol only to improve a count.
- **A refresh at the deck plan, and the read index after the body.** That saves a round trip between nodes, but by estimate a third of those reads would run again at a round trip of 3 ms.
- **Pages allocated ahead.** A near client waits for pages mostly to learn that their shard still takes objects. Asking in the background would let one more update meet a dead shard.
- **Less compression.** It is 9% of the servers' samples in `swarm`, but bytes are what fills a real network.

## The bound

Promise 4 takes one request after the body, and a fifth of the reads need another for the deck plan. With reruns that is 1.25. `drift` then misses 0.55 to 0.7 pages that nothing in its cache leads to.
So **1.6 needs half of those misses foreseen, and all guesses for free.** `swarm`'s 1.3 and its 1.05 waits already come to more than 2.2.

## Next

- A gateway that adds a page's overflow pages to its answer would save `drift` 0.06 waits, and `swarm` about 0.2.
- A read treats a page that was pulled for being cold like a busy one, and so makes three requests where two would do.
- The workstation's CPU is unchanged. Its largest part that could go is the thread that reads answers, and the hand-off from it: about a seventh.
