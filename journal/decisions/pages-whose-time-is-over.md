# Evicting pages whose time is over

**This holds.** When a page is due to be evicted it is compared with 31 others, and the one least likely to be read goes. The cache learns those chances from its own pages. In `drift`'s steady state that saves an eighth of the waits and a fifth of the bytes.

## The problem

[On separate servers](../measurements/where-the-time-goes.md) `drift` received 26 KB a transaction in its first 25 s, and 40 KB a minute later. That looked like a spiral under load. But a round trip of 25 ms instead of 3 added no bytes in the simulation, and time alone did.

The benchmark's cache has room for all that is in use. Nine pages a second arrive, are read a few times, and are never read again. They pushed out the catalogue's tail, each page of which is read every few minutes for ever.
By recency and by count, the dead pages are the better ones. A cache of 2 GB would not overflow in this workload for hours, so this matters where caches are small or lasting data is large.

## Policies

One workstation's pages from the benchmark's own walks, in a cache of 1,650 pages, with no guesses. Figures are misses a transaction from 180 to 900 s, over three workstations. The learning policies are simpler than the client's. The program is in [the census](../measurements/census.diff).

| | `drift` | `crowd` | `swarm` | Zipf | a loop of 1.5 caches | a set that is replaced every 2 min |
|---|---|---|---|---|---|---|
| S3-FIFO, as it was | 1.33 | 0.46 | 1.68 | 10.15 | 10.6 | 1.80 |
| Probation, and then the longest silence | 1.23 | 0.41 | 1.64 | 10.20 | 18.3 | 1.58 |
| The longest silence for its time in use | 1.07 | 0.34 | 1.51 | 9.72 | 18.3 | 2.71 |
| A formula for "still alive" | 1.04 | 0.31 | 1.50 | 9.91 | 18.3 | 1.89 |
| **Rates learnt by silence, and by its ratio to the time in use** | 1.04 | 0.32 | 1.50 | 9.75 | 11.7 | 1.58 |
| The same without probation | 1.03 | 0.32 | 1.49 | 9.76 | 10.8 | 1.03 |
| An endless cache | 0.91 | 0.22 | 1.39 | 1.08 | 0 | 1.03 |

Each fixed rule loses badly somewhere. Probation stays, since time is counted in transactions, and nothing could be learnt during one long scan. Pages of which little is read are thinned as before.

## In the real client

Simulated `drift` with four workstations, for each transaction:

| | catalogue pages again | waits | KB |
|---|---|---|---|
| 300 to 450 s, with no other page compared | 0.34 | 2.15 | 33.3 |
| with 15 | 0.13 | 1.93 | 28.2 |
| and three times as many evicted pages remembered | 0.10 | 1.87 | 27.1 |
| **Kept:** with 31, and one remembered for each 8 KB | 0.09 | 1.87 | 25.9 |
| 60 to 180 s, before | 0.30 | 2.11 | 32.4 |
| after | 0.22 | 2.00 | 30.0 |

`swarm` went from 1.81 waits and 39.0 KB to 1.70 and 37.1 after 300 s, with few changes in its busy area. These pairs but the first three rows also have [plain pulls](the-price-of-a-guess.md#a-pulled-page-is-an-ordinary-miss), which few changes leave little to do.

**A run of a minute or two shows only a third of the gain.** A page must be read twice, far apart, before it is known to last. In OO7 with a cache of a fifth, turning this off gave fewer waits and more bytes, for about the same cost. The workstation's CPU for the 31 looks was not measured, and the gain has not been confirmed on real processes.

## What went wrong

- **The rate of the moment evicts what is read at fixed intervals.** Such a page is never read while it is young. A test of that missed 79 pages of 80, so a page now counts for the best rate that it will reach if it stays silent. It then missed none. With 100 such pages in a cache of 150, both policies still miss nearly all.
- **A low estimate for the page that is due** meant that a group with no reads yet never lived long enough to get any. That page now gets the benefit of the doubt, and another goes in its place only on evidence.
- **We blamed probation for the first minutes,** since the first overflow drops the warm pages that were read once. Promoting those, or comparing them with others too, changed nothing: 0.19 against 0.19 and 0.20.
