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

A lazy stream may end at any entry, so fetching all is wrong, and growing rounds cost more waits. But Java tells which it is: a stream that cannot end early calls `forEachRemaining`. That gets all leaves at once, and any other gets four times more in each round. Python's queries are iterators.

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

Earlier runs of the 20 zones by one box took up to 3.2 s. Python, whose queries fetch in growing rounds, took 2.4 and 3.0 s by range on the two ships, and 3.0 and 5.5 s by box.

**Three loops of queries have become slower.** The guesses used to bring all of a small index with the first query, and now each query waits for its own nodes. A batch of nodes draws no guesses however many a view has fetched. Counting those batches towards the eight misses is the next thing to try.

**Not measured:** what fetching single nodes without guesses does to the `tool` workload, whose six runs passed their time limit, and how long `site preload` takes for the large ship.

## Site nodes

`ColdSiteTest` makes a first visit to 12,800 parts in virtual time, at 240 ms. Times are in milliseconds.

| | One batch | Along a chain | Down a tree |
|---|---|---|---|
| No site node | 942 | 2,178 | 2,678 |
| A cold one, before | 1,258 | 4,178 | 7,178 |
| The client guesses as if it had none, while three fetches in four are passed on | 1,258 | 2,178 | 2,678 |
| and the site node's first window is a workstation's | 942 | 2,178 | 2,678 |

[Guessing freely behind every site node](site-nodes.md) had wasted its link, so a warm one still draws few guesses. In `drift` with 20 of 40 workstations behind a site node at 100 ms, three alternating runs on a noisy machine gave a distant read's median as 108 to 113 ms before and 107 to 114 after. The link carried 2.8 to 3.1 kB a transaction before, and 2.7 to 3.1 after. Requests rose from 2.93–2.98 a transaction to 2.96–3.05.

`site preload` is an ordinary client that reads through the site node, so the protocol is unchanged. It asks for whole pages, as workstations may.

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

**Reading on for a few entries before a skip.** Warm, one zone on the large ship took 1.5 ms without it, and 0.9, 1.4 and 2.3 ms when it passed 4, 16 and 64 entries. That was within the noise of the machine.

**Several queries in one round trip.** Twenty queries in a row still wait for themselves, two or three times each.
