# Why each request is sent

A throwaway build of `6dddbade` counted every request by the code that sent it, every miss by what the cache held, and every guess by its source. Each column is one run on four cores of a shared machine,
over its last 3,000 transactions. Figures are for each transaction, those of the plan's writers and the reviewers included, so they are a tenth below the engineers' own.

    b="./keelson bench --server-cores 0 --server-heap-mb 1000 --processes 1"
    $b --workload drift --workstations 110 --nodes 1 --warm-up-seconds 35 --seconds 15
    $b --workload swarm --workstations 40 --busy-update-share 1 --review-rate 100 --warm-up-seconds 20 --seconds 10

| request | why | `drift` | `swarm` |
|---|---|---|---|
| Read index | A read's body has ended | 0.64 | 0.45 |
| | It meets the deck plan | 0.16 | 0.15 |
| | It meets a pulled page | 0.05 | 0.13 |
| Refresh | The read had its read index already, and promise 4 needs an answer after its body | 0.26 | 0.30 |
| | An update meets the deck plan | 0.03 | 0.08 |
| Commit, reservation | | 0.19 | 0.37 |
| Fetch | A page that the client never had, or has evicted | 0.57 | 0.51 |
| | A pulled page | 0.05 | 0.28 |
| | A value that was withheld, or is too new | 0.01 | 0.06 |
| Guesses | A reader waits for one of them | 0.07 | 0.28 |
| | They go with a miss | 0.18 | 0.66 |
| | They go with a read index, refresh or commit | 0.26 | 0.29 |
| `Forget` | Evicted and pulled pages. It goes with another request | 0.13 | 0.66 |
| **Writes to the socket** | | **2.07** | **2.63** |

- **A fifth of `drift`'s requests and two fifths of `swarm`'s already share a packet with another.** Their answers do not: guesses are answered at once, and a read index or commit later.
- **A read of the deck plan needs two round trips.** The plan has changed since the client's last transaction four times in five, and promise 4 wants an answer after the body that read the new value.
  With a fifth of the reads on it, and 4% on another stale copy, `peak-a` cannot go below 1.20 requests. It has 1.23, of which 0.02 are misses.
- **`drift`'s misses are the pages that come under review,** ten a second. Only the gateway can foresee those, and it announced about a third. With a cache twice as large, misses fell only from 0.57 to 0.44.
- **Of `drift`'s 28 KB, about 23 are whole pages,** and the rest changes. Four pages in five are read.

| guessed pages | `drift`: sent | read | `swarm`: sent | read |
|---|---|---|---|---|
| Popular pages | 0.25 | 0.14 | 0.17 | 0.02 |
| Runs | 0.10 | 0.08 | 1.47 | 0.65 |
| Overflow pages, which are small | 0.56 | 0.22 | 0.52 | 0.33 |
| Other references | 0.03 | 0.01 | 1.15 | 0.30 |
| Pulled pages that were last read together | 0 | 0 | 0.78 | 0.27 |

## A workstation's CPU in `peak-a`

One profile of 100 workstations, on the same four cores. Shares are of the whole process, of which the compiler took 11% and the collector 3%.

| | % |
|---|---|
| The benchmark's own checks, scripts and schedule | 23 |
| Bringing pages from memory (`Packed.readAhead`), and copying values | 16 |
| The rest of cached reads | 12 |
| The thread that reads answers | 10 |
| Waking and parking the transactions' threads | 8 |
| Writing to the socket | 5 |
| Beginning and ending, with 2 for `StackHeadroom` | 7 |
| Ticks | 2 |

## Large commits with a cache file

600 commits that each create and delete 2,000 objects of 100 bytes took 8 to 10 ms each without a cache file, and 11 to 17 with one, in two rounds on one node. Each waits for its own sync of that file.
The report that they never end did not come true here.
