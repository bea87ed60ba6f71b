# Reading ahead

[The price of a guess](the-price-of-a-guess.md) has replaced the credits and the rule for popular pages that are described here.

A tool that follows references waited for one fetch after another. All figures are single runs on a shared 32-core machine with a load average of 25 to 95.
Counts can be trusted, but a late answer narrows the window for guesses, so some depend on the load. Times are upper bounds.

## Where `drift` waited

    ./keelson bench --workload drift --workstations 40 --seconds 10 --server-cores 0 --server-heap-mb 1536 --processes 2

Each miss was classed by what the cache held, over 5 s. We had expected new pages and late parts to lead.

| cause | waits a transaction | remedy |
|---|---|---|
| A changed value of 1 to 8 KB was withheld | 0.62 | Send it, unless the object is hot |
| A new page that nothing leads to: under review, or a stray | 0.56 | Popular pages |
| A late part, on an overflow page | 0.24 | Follow references, also in changes |
| A page that had gone cold | 0.24 | Track it through 8 unread changes, not 3 |
| A new page beside the home | 0.10 | Runs |
| The deck plan, and the rest | 0.03 | |

These 5 s came to 1.8 waits, and the run's measured window to 1.52. With `--typed`, 1.2 more went to pages that decoded values had evicted.

| `drift`, each row adding to the one before | fetch waits | KB shipped |
|---|---|---|
| `2506db9` | 1.58 | 24 |
| Larger values sent, and pages tracked for longer | 0.82 | 26.5 |
| References | 0.71 | 28.8 |
| Runs | 0.63 | 28.6 |
| Popular pages, and runs that are under way judged apart | 0.45 | 35.5 |

A page is popular once a share of a gateway's sessions miss it within a window. That trades bytes for waits, since each page under review also brings its changes.

| share and window | 40 workstations: waits, KB | 120 |
|---|---|---|
| 1/16 in 4 s, overflow pages included | 0.55, 38.6 | 0.67, 36.3 |
| 1/8 in 3 s | 0.46, 36.3 | 0.62, 37.2 |
| 1/4 in 3 s | 0.57, 30.1 | 0.66, 30.7 |
| **1/6 in 3 s,** with the last change to runs | 0.45, 35.5 | 0.51, 35.2 |

## References, runs, and what others fetched next

`./keelson bench features walk --size 50000` walks a tree from 30 ms away. Seconds, and fetch waits:

| ids, and order of creation | pages alone | references alone | runs alone | both (kept) |
|---|---|---|---|---|
| typed, parts first | 26.3, 782 | 3.0, 80 | | 1.2, 25 |
| typed, by level | 26.2, 782 | 7.5, 156 | | 1.4, 30 |
| typed, shuffled | 25.6, 782 | 1.2, 12 | | 1.0, 15 |
| scrambled, parts first | 25.1, 782 | | 0.8, 22 | |
| scrambled, by level | 25.3, 782 | | 0.9, 32 | |
| scrambled, shuffled | not run | | 5.1, 153 | |

Scrambled ids cannot be recognised, which leaves only runs. On OO7's cold T1, runs alone took 6,427 waits to 1,158, and both to 331. On T6, runs saved none of 511, and both left 42.

- **The client follows references.** Its guesses are ordinary fetches, so tracking needs no new rule, and no server looks into values. A gateway could save the
  round trips of a deep chain whose pages lie far apart. But pages that the client did not name would race with its `Forget`, and every miss would cost the server a search. That was not built.
- **Ids are found by their looks,** in typed and plain values alike, so no format changed and no writer declares anything. Page numbers start at random, which makes eight bytes that name a nearby page almost surely an id.
- **What others fetched next** was built in `4f6c66f` and removed. It helped only the second client on scrambled ids in shuffled order, from 153 waits to 76, and cost every miss a lookup and often a message.

## Judging guesses

Each reason for guessing has an account. A guess costs 1, and earns 3 if it is read, or up to 16 far from the cluster. In debt, guesses are only noted, and a later miss on one
still earns. So a rule that does not fit a workload costs it no bytes, and one that begins to fit comes back.

What went wrong on the way:

- References gave a walk by levels one page of lookahead, and hid the misses that start runs: 192 waits. A guess that a reader all but waits for now starts a run, which gave 21.
- Guesses also hid the misses from which the cache learns whether pages pay. `aged` then shipped 25 MB a transaction. A guess that comes true now counts as a miss there, which gave 0.6 MB,
  and 66 waits against 585 with no guesses (4 workstations, 500,000 objects).
- OO7 with a cache of a fifth gains little: 13,000 to 19,000 waits from run to run against 22,000, for half as many bytes again. We blamed a backlog that took the cache's room for guesses.
  Demoting old guesses (`c0c95c1`) and freeing the room sooner both changed nothing. Not rewarding a guess that found no room gave 16,200, and was kept. [The cause](#a-small-cache) was found later.

## The first build, measured

Single runs on a shared 32-core machine with a load average of 50 to 95, so the times are upper bounds.

`./keelson bench --workload drift --workstations 40 --seconds 10 --server-cores 0 --server-heap-mb 1536 --processes 2`, for each transaction:

| further options | 0.1.0: fetch waits | KB shipped | now: fetch waits | KB shipped |
|---|---|---|---|---|
| | 1.58 | 24 | 0.45 | 35 |
| `--update-share 1` | 2.05 | 28 | 0.54 | 40 |
| `--typed` | 2.47 | 55 | 0.60 | 40 |
| with 120 workstations | 1.61 | 25 | 0.51 | 35 |

`./keelson bench features walk --size 50000` walks a tree of 50,000 objects and 5 MB on an empty cache, through a relay with a round trip of 30 ms and 100 Mbit/s. Seconds, and fetch waits:

| typed objects, created | pages alone | plain recursion | after `prefetchReachable` |
|---|---|---|---|
| parts first | 26.3, 782 | 0.76, 27 | 1.14, 14 |
| level by level | 26.2, 782 | 1.25, 45 | 1.03, 12 |
| in random order | 25.6, 782 | 0.90, 15 | 0.88, 12 |

Plain bytes with ids of eight bytes take about as long. With ids that cannot be recognised and objects in random order, the walk takes 5 to 6 s.

`./keelson bench --workload oo7 --server-cores 0 --server-heap-mb 1536`, on 51 MB. Milliseconds, fetch waits and MB received. "Pages alone" is a build that makes no guesses, and "hybrid" is the default.

| operation | atomic parts | cold: pages alone | hybrid | hot, ms | cache of a fifth: pages alone | hybrid |
|---|---|---|---|---|---|---|
| T1 | 437,400 | 5,452, 6,427, 45.0 | 1,994, 264, 47.1 | 488 | 16,776, 22,037, 154.2 | 10,304, 16,202, 231.3 |
| T6 | 2,187 | 303, 511, 7.2 | 202, 41, 7.2 | 4 | 1,026, 712, 8.7 | 560, 683, 12.2 |
| T2a | 437,400 | 4,674, 6,427, 45.0 | 1,305, 240, 47.1 | 594 | 11,555, 22,291, 153.7 | 12,597, 16,519, 233.8 |
| T2b | 437,400 | 12,062, 6,427, 45.9 | 7,871, 249, 47.8 | 6,142 | 15,988, 22,140, 158.6 | 23,918, 18,947, 247.5 |
| Q1 | 10 | 14, 24, 0.6 | 45, 24, 0.6 | 8 | 9, 21, 0.5 | 74, 17, 1.9 |
| insert | 1,000 | 84, 13, 0.1 | 1,303, 7, 3.1 | 276 | 111, 7, 0.0 | 281, 7, 0.4 |
| delete | 1,000 | 293, 80, 0.6 | 655, 25, 1.2 | 204 | 40, 0, 0.0 | 229, 1, 0.2 |

## Scattered parts without hints

The load average was 60 to 130, which moves even counts. So these come from a throwaway rig: the real client against a synthetic, unchanging `aged` ship, in virtual time with a round trip
of 0.3 ms. It has two workstations, and the second 400 transactions are counted. Each cell is fetch waits a transaction, and bytes shipped for each uncached byte.

| the ship | missed assemblies | `e6df964d` | `61cade91` |
|---|---|---|---|
| as `aged` | 15.8 | 38.9, 3.42 | 29.2, 2.51 |
| with prefetching | 15.8 | 30.2, 1.22 | 30.0, 1.14 |
| skew 0.5 | 20.8 | 49.1, 3.06 | 38.1, 2.42 |
| skew 1.1 | 7.9 | 18.4, 3.74 | 12.2, 2.21 |
| 95% of an assembly is read | 14.5 | 46.4, 2.91 | 26.2, 1.27 |
| 15% is read | 23.3 | 146.1, 1.63 | 30.7, 6.58 |
| a cache of 3% | 24.9 | 117.2, 2.53 | 43.5, 2.53 |
| a cache that holds it all | | 0.0 | 0.6 |
| objects of 100 bytes | 15.8 | 44.3, 4.29 | 36.0, 4.29 |
| of 3,000 bytes, in a ship a sixth as large | 25.4 | 220.6, 3.41 | 36.5, 2.10 |
| not aged | 16.6 | 11.7, 1.99 | 11.7, 1.99 |

- A guess of one object counted as a lone miss, so it often took its whole page. It now counts as one of a batch.
- The holder of a missed reference was looked for on the last 16 pages, and an aged assembly has 64. It is now looked for along the view's last 128 turns.
- One object cost as much credit as a page. At a third, the row with 15% trades four times the bytes for a fifth of the waits. That is deliberate: a call costs a server as much as 17 objects.
- Half of the client's CPU went on noting guesses of the neighbours' parts, which never paid. Such holders are now sampled, and the rig's client thread fell from about 6.5 ms a transaction to 3.

**Under 1.5 bytes in two waits cannot be had without hints.** `aged` reads a random half of an assembly, so what arrives in one wait is either twice what is read or incomplete.
The other design guesses only the next few references after a miss (`26e1986a`, removed):

| references guessed at a time | 2 | 8 | 32 | all (kept) |
|---|---|---|---|---|
| fetch waits | 303 | 131 | 55 | 29 |
| bytes for each uncached byte | 1.60 | 2.18 | 2.39 | 2.51 |

On one real node with four workstations, `aged --typed` gave 36 waits and 3.23 bytes after a short warm-up, and `--prefetch` 37 and 1.22.

## A small cache

Unread guesses may hold a sixteenth of a full cache. Runs that overshot filled that room, and the references of the object being read queued behind them. Runs also claimed those
pages first, so references were never judged on them and never earned credit. The same rig with OO7's shape and T1, in a cache of 10 MB:

| | fetch waits | MB shipped |
|---|---|---|
| `e6df964d` | 17,744 | 189 |
| what is being read goes first, and holds no room | 12,537 | 189 |
| and what that refers to in turn | 9,982 | 195 |
| and references are judged on pages that a run has queued (kept) | 4,888 | 225 |
| the last, without the second level | 12,097 | 191 |

We first freed the room at every unforeseen miss. Stale guesses took it again at once, and both waits and bytes rose.

Real OO7 with a cache of a fifth went from 16,985 waits and 245 MB to 2,840 and 342 MB on T1. The price is overshoot when the pattern changes: T6 after it takes 545 waits and 33 MB, where it took 475 and 11.
A limit on the depth was not tried.

## Placement

A late part stays on an overflow page, since [a reference must never lead to a stranger](references.md). Free slots in the neighbour's page would break that rule, and an assembly's page is full anyway.
A reader that caches the assembly hears of the changed list, and fetches the part with its next request. One that gets the assembly as a guess fetches its late parts too.
A reader that misses the assembly still waits once more, now for all late parts together. Only a gateway that follows references could save that wait.
