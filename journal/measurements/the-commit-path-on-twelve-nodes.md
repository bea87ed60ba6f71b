# What the thin feed and the rounds gained

[The thin feed](../decisions/a-thin-feed.md), and [rounds with answers from the feed](../decisions/rounds-and-answers-from-the-feed.md), were timed **together, and not each by itself.** There was one turn on the quiet machine.

## Twelve nodes on one machine

`c5c6e357` and `9a4ede4a`, alternately, on an otherwise idle 32-core virtual machine. Every run passed its checks and its audit.

    ./keelson bench --workload peak-b --nodes 12 --workstations 400 --rate 12000 --max-reads 300 \
        --server-cores 20 --warm-up-seconds 20 --seconds 12

The agents' threads were read from `/proc` over 10 s. The runs are short, so they include the compiler, at 55 to 76 µs, and no merges.

| | before | after | before | after | before | after |
|---|---|---|---|---|---|---|
| Seconds that the virtual CPUs waited for the host | 98 | 19 | 75 | 73 | 15 | 0.4 |
| Agents' user time, µs a transaction | 329 | 281 | 381 | 345 | 288 | 236 |
| Their system time | 186 | 187 | 197 | 225 | 165 | 163 |
| Transactions per server core-second | 1,210 | 1,361 | 1,180 | 1,189 | 1,396 | 1,557 |
| Updates' p50, ms | 10.4 | 8.8 | 12.4 | 13.7 | 9.0 | 7.2 |
| Updates' p99 | 68 | 28 | 44 | **68** | 27 | 20 |
| The deck plan's p99 | 99 | 34 | 48 | **85** | 42 | 27 |

The agents' user time fell in each pair, by 36 to 52 µs. **But the host was calmer in two of the three later runs.** Runs with like waits differ by 36 µs and by 7, and in transactions per core by +1% and -3%.
So the agents' gain lies between 2% and 18%, and a gain for the whole server is likely but not shown. The waits show no change beyond the host's.

## Four nodes, by local profile

One sampled run each, on four shared cores, at 4,000 a second without the deck plan. The second also had others' changes and much smaller batches, with a p50 of 6 ms against 32. So this is only a budget of what remains.

| µs a commit, over all nodes | before | after |
|---|---|---|
| The sequencer, without decoding | 7.9 | 6.7 |
| The cores' feed | 16 | 15 |
| The gateways' feed | 16 | 14 |
| The gateway's commit; its answer; the replicas' results | 12; 9; 3 | 11; 8; 2 |
| Decoding peers' messages | 9 | 11 |

On four nodes most gateways hold what a commit changes, so the filter has little to skip.

## What is missed

- **The sequencer's goal of 4 µs.** What remains is validation, the client's outcome, and encoding an entry for every few commits.
- **The goals against Valkey, and 120,000 a second on twelve servers,** were not measured with these changes. All of the above is a sixth of the servers' CPU on four nodes. Sockets, the log's thread and the store are most of the rest, so no change here alone can reach them.

I had expected the codecs and the 59 KB of allocation to matter. No profile showed a line worth more than 2% there: the time is in cache misses after each wake-up, spread over everything. Only empty arrays, sets and strings were made free.

## Next

1. Time each change by itself, for three minutes, on separate servers.
2. One record of commits for each entry of the log, which is about 0.7 µs a commit on every node.
3. One change log for a node's gateways. Each still adds every id to its own.
4. A replica's result for the gateway as one word too. It still lists each part.

## A flood of large writes

`FullLinksAndDisksTest.theDisksAreFull` with 200 KB failed on one merge of several changes, and passed on a later one without a fix. It is a known issue on about one seed in twelve, and any change of timing deals the seed anew.
Whether these changes raise that rate is **not known**: a count over 100 seeds, before and after, did not end in time. Answers from the feed are a suspect, since a node with a slow disk now resolves commits whose feed is late.
