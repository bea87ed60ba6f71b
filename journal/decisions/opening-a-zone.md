# Opening a zone

This holds.

## The problem

At a round trip of 240 ms, 20 zones of a ship of 1,209,000 parts took a minute to open by one box query. The least is seven round trips, or 1.7 s: the table's definition, four levels of the index, the parts, and the read index.

The time went in four ways:

- A box search fetched its first 64 leaves together, and then met the others one by one, or fetched a whole branch.
- A range of keys goes through 131 trees, and each of those waited for its own further leaves.
- The read-ahead took each node for an object whose references would be read. Looking up one tag fetched 11 MB.
- A page of which four nodes were wanted came whole.

## The design

`Lookahead` walks down all trees of a scan together, a level at a time, by the same rule by which the scan will skip. So it fetches exactly the nodes that a scan to the end reads. It replaces three separate prefetches, in `Tree`, `TreeScan` and `TableReader`.

A lazy stream may end at any entry, so fetching all is wrong, and growing rounds cost more waits. But Java tells which it is: a stream that cannot end early calls `forEachRemaining`. That gets all leaves at once, and any other gets four times more in each round.

A miss of a node or a definition draws no guesses, and not the rest of its page. After eight such misses in one view it does, since a loop of look-ups gains by fetching the whole index.

## Each change by itself

The 1,209,000 parts at 240 ms, on a cold client. Cells are waits for data and megabytes received, which do not depend on the machine.

| | One zone by box | 20 zones by box | 20 zones by range | A pipe run that meets 679 parts | One tag |
|---|---|---|---|---|---|
| Before | 30, 50 | 239, 164 | 34, 22 | 222, 149 | 5, 11 |
| `Lookahead` | 6, 13 | 8, 52 | 5, 12 | 7, 42 | 5, 9.5 |
| and no guesses from nodes | 6, 13 | 8, 52 | 5, 13 | 7, 42 | 5, 5.9 |
| nor from the definition | 6, 2.3 | 8, 41 | 5, 2.8 | 7, 31 | 5, 0.1 |
| and no whole pages in a batch | 6, 1.4 | 7, 23 | 5, 2.6 | 6, 17 | 5, 0.2 |
| What the query reads, before compression | 1.4 | 23 | 3.3 | 16 | 0.01 |

The tag's figure includes the read-ahead around its part, which varied from 0.1 to 1 MB between runs.

## Before and after

At 240 ms, through a proxy that does not limit bandwidth. Cells are waits and seconds. "Before" is the range of three runs on a machine of 32 cores, with the cases side by side. "After" is one run on four shared cores: the three runs that should have alternated with those passed their time limit. Round trips dominate both.

| Java | 8,060 parts, before | after | 1,209,000 parts, before | after |
|---|---|---|---|---|
| 20 zones by one box | 7, 2.4–2.7 | 5, 2.0 | 201–224, 52–61 | 7, 3.0 |
| The same, with `get` for each part | 9–11, 2.3–2.6 | 10, 2.5 | 215–228, 53–59 | 14, 4.0 |
| 20 zones by one range | 23, 6.0–6.3 | 4, 1.3 | 34, 9.1–11.5 | 5, 1.6 |
| One zone by box | 5–6, 1.5–1.8 | 5, 1.5 | 31–32, 8.1–10.9 | 6, 1.7 |
| A pipe run | 7, 2.0–2.1 | 4, 1.2 | 216–232, 54–61 | 6, 1.9 |
| 20 boxes in a row | 14, 3.9–4.2 | **24, 6.2** | 289–292, 72–78 | 48, 12.4 |
| 20 keys in a row | 6–7, 1.9–2.6 | **19, 5.0** | 20–23, 5.8–7.9 | **32, 8.2** |

Earlier runs of the 20 zones by one box took up to 3.2 s. The three cells in bold were slower than before, and the next section is about them.

**Not measured:** what fetching single nodes without guesses does to the `tool` workload by itself. The only pair of runs, on saturated cores and at unequal rates, gave 2.4 waits and 74 kB a transaction with guesses, and 2.8 and 93 kB without.

## Loops of queries

The guesses of 0.6.0 brought all of a small index with the first query, and the upper levels of a large one. Without them each query of a loop waited for its own nodes. It was worse than the table above shows: look-ups in separate transactions never reached the eight misses, and took up to 13 times as many waits.

`WholeLevels` is the cure, for clients at 18 ms or more. A client's first query of an index still fetches only its own nodes. A later one that has to wait takes along whole levels, from the top. Each wait for a node earns what a link of 50 Mbit/s would have carried meanwhile, and a level comes once that pays for it. So on such a link the extra bytes never take longer than the waits already have. A level of over 32 MiB, or an eighth of the cache, never comes.

Cells are waits and megabytes at 240 ms. Release 0.6.0 and the present ran alternately three times, and the middle column once. Each wait is a quarter of a second.

| Parts | Loop | 0.6.0 | Own nodes only | With whole levels |
|---|---|---|---|---|
| 8,060 | 20 boxes | 14, 3.1 | 24, 2.9 | 6, 2.8 |
| | 20 keys | 6, 2.6 | 19, 4.4 | 6, 2.3 |
| | 2 tags | 2, 0.1–1.2 | 3, 0.01 | **3**, 0.1 |
| | 20 tags | 4, 2.5 | 10, 1.9 | **5**, 0.1 |
| | The same in 20 transactions | 2, 3.0 | 16, 0.02 | **4**, 0.1 |
| | 100 tags | 4, 2.5 | 10, 2.4 | 4, 0.1 |
| 80,600 | 20 boxes | 33, 27 | 37, 5.7 | 7, 7.8 |
| | 20 keys | 11–12, 19–21 | 29, 15 | 6, 2.9 |
| | 2 tags | 4, 1.7–6.0 | 5, 0.01 | **5**, 0.9 |
| | 20 tags | 6–9, 17 | 15, 17 | 6, 0.9 |
| | The same in 20 transactions | 3, 18 | 39, 0.03 | **5**, 0.9 |
| | 100 tags | 7–11, 20–22 | 15, 20 | 5, 0.9 |
| 1,209,000 | 20 boxes | about 290 | 48, 23 | 27, 26 |
| | 20 keys | 22–26, 22 | 32, 21 | 17, 9.0 |
| | 2 tags | 6, 10 | 7, 0.01 | **7**, 0.9 |
| | 20 tags | 21, 12 | 21, 8.0 | 20–21, 19 |
| | The same in 20 transactions | 20, 12 | 60, 0.05 | 19, 12 |
| | 100 tags | 43–48, 11–15 | 60, 17 | 17, 18 |

The cells in bold still wait once or twice more than 0.6.0, once for each index and client. That is the price of an exact first query: the second must go down the levels again. The 20 keys of the small ship wait as often, and took 2.2–2.4 s against 2.0–2.1. An iterator over a box there waits 8 times against 7. The proxy does not limit bandwidth, which favours 0.6.0. At 50 Mbit/s, 10 MB take as long as seven waits.

**The cap was 16 MiB at first,** which left out the leaves of the large ship's key indexes. Its 20 keys then took 25 waits, the 20 tags 25, those in separate transactions 27, and the 100 tags 65. The table's rows for the large ship are three later runs with the present cap, and the others do not reach either cap.

Judged by reasoning:

| Option | Verdict |
|---|---|
| Count batches of nodes towards the eight misses | The count is a view's, so it does nothing for separate transactions. The guesses also fetch 17 MB where the index has 0.9 |
| Take along a node's neighbours | In a huge index every miss would cost a megabyte for ever. Whole levels come once |
| Take levels along with the first query | One look-up would fetch 100 times what it reads |

**A wrong guess.** I first priced every node at 3 KiB. Those of a key index are about a third of that, so the price now comes from the level's cached nodes.

## Python

Its queries were iterators, so a box took six or seven rounds, most with a wait for branches and one for leaves. `list`, `sorted` and `get_all` ask an iterator for `__length_hint__` before they read it to the end, so the package passes that on, as `forEachRemaining` does in Java.

| 8,060 of 1,209,000 parts by box, at 240 ms | Waits | Seconds |
|---|---|---|
| Before, three runs | 17 | 5.7–5.9 |
| Reading to the end after the first batch of 16, one run | 14 | 5.1 |
| and no first batch in a connection's first query of an index, three runs | 7 | 3.1–3.5 |

By range it went from 3.2–3.5 s to 2.3–2.4, and on the small ship by box from 3.0–3.3 to 2.3–2.6. **So the aim of 3 s is missed by a little.** Eight round trips take 1.9 s. The rest is a new JVM that decodes 23 MB, and Python that makes 8,060 values, on four busy cores. Another order of the index, below, would save most of those bytes.

A `for` loop may end at any entry, so it keeps its 17 waits, as does a Java iterator: 4.7–4.8 s. Putting off every first batch would cost each small warm query a second call. Putting off the whole call would move the error for a missing index away from `query`.

## Site nodes

`ColdSiteTest` makes a first visit to 12,800 parts in virtual time, at 240 ms. Times are in milliseconds.

| | One batch | Along a chain | Down a tree |
|---|---|---|---|
| No site node | 942 | 2,178 | 2,678 |
| A cold one, before | 1,258 | 4,178 | 7,178 |
| The client guesses as if it had none, while three fetches in four are passed on | 1,258 | 2,178 | 2,678 |
| and the site node's first window is a workstation's | 942 | 2,178 | 2,678 |

[Guessing freely behind every site node](site-nodes.md) had wasted its link, so a warm one still draws few guesses. In `drift` with 20 of 40 workstations behind a site node at 100 ms, three alternating runs on a noisy machine gave a distant read's median as 108 to 113 ms before and 107 to 114 after. The link carried 2.8 to 3.1 kB a transaction before, and 2.7 to 3.1 after. Requests rose from 2.93–2.98 a transaction to 2.96–3.05.

`site preload` is an ordinary client that reads through the site node, so the protocol is unchanged. It asks for whole pages, as workstations may. At 240 ms it loaded the large ship, 589 MB, in 48 s. The 20 zones then took 1.0 s by range, and by box they had taken 3.4 s through the cold site node. Each ran once.

## What went wrong

At first a single missed node still came with its page. `ColdQueriesTest` passed, and then failed after other changes had been merged: a query with `limit(1)` fetched 5.5 times what it read. Without the pages, an iterator waited once more than that test allows, since a round of four leaves also fetched four branches. Both were fixed in the client.

An independent model tester compared 607 cold queries with a plain list, while leaves were split and nodes killed, and found no wrong answer. That was before those two fixes.

## Not built

**Another order for the box index.** The query now fetches only what it reads, but it reads far more than it finds: 16 MB of leaves for 679 parts. Keys are sorted by the cell's x first, so a box that is long in x touches most leaves of small parts in its range. A count of the leaves of 48 entries that each order would touch, on the same ship:

| Order | One zone | 20 zones in a row | A pipe run along x | A deck | A frame across the ship |
|---|---|---|---|---|---|
| x, then y, then z | 333 | 5,996 | 4,631 | 20,198 | 520 |
| Interleaved bits of the cell numbers | 166 | 2,340 | 1,427 | 12,006 | 1,164 |
| Interleaved bits of the positions | 119 | 1,721 | 933 | 8,563 | 944 |

The last gains 2.4 to 5 times, and loses 1.8 times on a frame. But every client maintains the index, so release 0.6.0 would have to be refused for each such table, and old indexes rebuilt. It is the next step for slow links: 23 MB take 3.7 s at 50 Mbit/s, and the proxy that gave these times has no such limit.

**Reading on for a few entries before a skip.** Warm, one zone on the large ship took 1.5 ms without it, and 0.9, 1.4 and 2.3 ms when it passed 4, 16 and 64 entries. That was within the noise of the machine. [A skip within the leaf](recent-views.md#the-two-slow-medians) took its place.

**Several queries in one round trip.** In an index too large to take along, each query of a loop still waits once for its own leaves.

The programs that gave these figures are in [a diff](opening-a-zone-rigs.diff).
