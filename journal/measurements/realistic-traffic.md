# Traffic that misses

`peak-a` knows every id in advance, on a ship that never moves, and waited for 0.08 fetches a transaction in
the runs below. A tool that followed references had waited for 2 to 5. `drift`, `aged` and `oo7` put such tools
into the benchmark, so that speed work is judged on misses too.

## Where `2506db9` and PostgreSQL stand

Single runs of 10 s after 10 s of warm-up: 40 workstations in 2 processes, 1,000,000 objects, three servers with 1.5 GB
heaps, nothing pinned. PostgreSQL is 18.6, and its bytes are payload only. **The 32-core machine was shared, with a load average of 29
to 64.** The counts repeated to within 3% where a run was repeated. Times and figures per core are rough, and at
these loads much of the servers' CPU goes to the deck plan, the reviewers and Keelson's compilers.

| `drift` | store | fetch waits | KB shipped | per uncached byte | p99 read, update in ms | per server core |
|---|---|---|---|---|---|---|
| 520 a second | `2506db9` | 1.58 | 24 | 2.2 | 19, 32 | 340 |
| | with `--prefetch` | 1.47 | 24 | 2.3 | 7, 15 | 358 |
| | with `--typed` | 2.47 | 55 | 5.2 | 15, 26 | 363 |
| | PostgreSQL | 1.02 | 21 | 2.0 | 12, 23 | 721 |
| all write | `2506db9` | 2.05 | 28 | 2.6 | 19 | 388 |
| | PostgreSQL | 1.08 | 25 | 2.3 | 19 | 310 |
| 3,000 a second, twice | `2506db9` | 0.76, 0.76 | 8.0, 7.8 | 2.3 | 189, 259 and 141, 220 | 2,434, 2,034 |
| | PostgreSQL | 0.32, 0.32 | 8.0, 8.0 | 2.3 | 11, 27 and 7, 24 | 1,693, 1,688 |

| `aged`, 4 in flight | fetch waits | MB shipped | per byte read | per uncached byte | a second | per server core |
|---|---|---|---|---|---|---|
| `2506db9` | 1,037 | 27.7 | 65 | 159 | 5.4 | 3.0 |
| with `--prefetch` | 74 | 27.9 | 59 | 153 | 23 | 7.7 |
| with `--typed` | 1,041 | 30.0 | 66 | 170 | 5.7 | 2.6 |
| PostgreSQL | 28 | 0.38 | 0.84 | 2.2 | 460 | 169 |

On `aged`, a cache of pages holds almost nothing that is read next, so nearly every read ships 25 KB. On `drift` at
3,000 a second, `2506db9` missed the limits in both runs, while `peak-a` held them in between (8 and 18 ms). The cause was not looked into.

| `oo7` on `2506db9`, 51 MB: seconds and fetch waits | cold | hot | a fifth |
|---|---|---|---|
| T1 | 4.1, 6,427 | 0.73, 0 | 15.5, 24,836 |
| T6 | 0.49, 511 | 0.003, 0 | 0.53, 888 |
| T2a | 4.3, 6,427 | 0.99, 0 | 15.9, 25,424 |
| T2b | 6.8, 6,427 | 4.8, 0 | 16.0, 25,383 |
| Q1 | 0.036, 24 | 0.001, 0 | 0.006, 20 |
| insert | 0.19, 9 | 0.10, 7 | 0.07, 6 |
| delete | 0.11, 77 | 0.05, 0 | 0.03, 0 |

`2506db9` does not count fetch waits. Its figures are its misses, plus one for each prefetch during which bytes arrived. That
is a little low, since a miss or a prefetch can take more than one round trip.

## Decisions

- **The checks know the walk, and the store does not.** Freshness needs the ledger's versions from before the transaction,
  and so the list of what will be read. A walk is therefore drawn beforehand as assembly numbers, slots and which link to
  take. The ids come only from heads that the run has read.
- **Only visits at home follow links.** Visits that are defined by a Zipf rank cannot also be a walk, so they
  go straight to a head, whose parts are still unknown. Nothing can predict those visits but their popularity.
- **Which half of an assembly is read is random,** as in `peak-a`. A store that ships whole assemblies therefore ships about
  two bytes for each uncached byte read, as both do on `drift`. Going below that takes `--prefetch`, which names only the parts to be read.
- **"Uncached" is measured against a model.** Against a store's own misses, a cache full of useless pages would enlarge the
  divisor and look good. `shipped_per_byte_read` stands beside it, and needs no model.
- **An assembly has 16 spare slots.** Without them, nearly every structural change in a short run would be a delete, and it is
  the inserts that age a page. A head takes over its deleted parts' write counts and highest version, which keeps the audit and
  the freshness check exact.
- **Sizes have a mean of 400 bytes,** not a median, so the ship is as large as `peak-a`'s. The spread (σ 0.8), the six neighbours
  and the eight reviewers are our choices, not measurements of a real tool.
- **Warming stops after a cacheful has been received.** Asking `2506db9` for a tenth of an aged ship, part by part, would ship
  some 60 times the cache.
- **The audit reads in the order of ids,** for the same reason.

The load generator costs about what it does on `peak-a`: 841 and 1,051 µs of CPU a transaction at 3,000 a second, against 847.

## PostgreSQL

Its client runs on its cache and then checks all that it read in one statement, so a reader without misses still costs the server
one statement. Most first runs are stale (1.6 to 2 runs a transaction), which costs only the client. An update is checked before it
is sent, because it would otherwise mostly fail and come back with locks.

A peer may batch only what the tool has learned, so a missed assembly takes two statements: its head, then its parts. Fetching both by the
assembly's key goes beyond that rule. We measured it by dropping the first statement, to see what the rule costs:

| per server core, and fetch waits | two statements (kept) | one |
|---|---|---|
| `drift` at 3,000 a second | 1,693, 0.32 | 1,735, 0.16 |
| `aged` | 169, 28 | 185, 14 |

Not tried: fetching only the parts that will be read, and sending the neighbours' heads along with the parts.
