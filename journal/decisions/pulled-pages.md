# Pulled pages, shared pages and compression

A read no longer asks for its read index at a pulled page: see [the price of a guess](the-price-of-a-guess.md#a-pulled-page-is-an-ordinary-miss).

## The problem

At Keelworks' rate of edits, a workstation in `swarm` received 2.5 to 2.9 times the bytes that it needed, and waited for two fetches a transaction. Counters in a trial client, which already pulled, showed three causes.

| cause | each transaction |
|---|---|
| Guesses | 45 to 55 KB, of which about two fifths are read. A class of guesses goes on while a third come true |
| Changes | 130 to 170, of about 20 KB |
| Changes past an answer's 128 KB, after a pause | 20 to 44 came without values. They cost 0.4 to 0.8 waits, and up to 11 KB to fetch again |

## How to pull

| option | outcome |
|---|---|
| Run the body on the old copies, name them in the read index, and run it again | Not built. A body must see one snapshot. A busy page changes some 30 times between two reads, so two of them hardly ever share a range, and a transaction of 1,100 objects almost surely reads a pushed one that is newer. The first run would end at its first pulled page |
| Never track a pulled page | Not built. An update could then not move its snapshot without asking |
| End tracking, and begin it again at the next read | Chosen. It is what cold pages already did, so it needs no new message. A `read` that meets such a page asks for its read index there, and runs once |

Three further changes came with it.

- **A miss brings the page as it is now** if the transaction can still move. The gateway reads at the page's last change, and not at its own number, which a replica may not have applied.
- **A `read` that met stale copies skips its last round trip,** if its read index is at most 100 ms old. That broke promise 4, and [a review](pulled-pages-review.md) left it to reruns alone. The figures below are from before.
- **Widely held changes get two thirds of an answer's room,** and a pull also brings the values that did not fit.

## The policy, and its wrong guesses

A page is busy if its unread changes would come to its weight within 64 of the client's transactions. The common zone of `crowd` changes too slowly for that, and stays pushed. Pulling it would cost eight waits in a row.

| guess | what happened |
|---|---|
| Three answers with changes show a busy page | Transactions come in bursts, so one answer brings a whole pause. It now counts commits |
| Hot objects should not count | They were a third of the busy area's changes. Now only a page with one or two changing objects is exempt, as the deck plan's is |
| Three commits are enough anywhere | In `spiral` neighbours make that many by chance, and waits rose from 0.02 to 0.2. A page whose pushed changes get read now needs up to twelve. One smaller run then had 0.04 |

## Figures

Three servers, 640,000 objects and 12 s. All workloads ran side by side on 32 vCPUs, `swarm` (80 workstations, `--review-rate 200`) on eight and the others on four each.
Three alternating runs, of which the old build finished two but for `swarm`. The new build did not yet have the last row above, or compress changes.

| | shipped per needed byte | waits | per server core-second | workstation µs | read p99, ms |
|---|---|---|---|---|---|
| `swarm`, before | 2.48, 2.85, 2.93 | 2.23, 1.94, 1.88 | 626, 700, 710 | 3,459, 2,743, 2,584 | 469, 97, 39 |
| after | 1.69, 1.72, 1.74 | 1.29, 1.17, 1.12 | 682, 728, 667 | 3,143, 3,038, 2,820 | 307, 299, 101 |
| `drift`, before | 1.59, 1.65 | 0.59, 0.56 | 986, 903 | 1,480, 1,395 | 12, 10 |
| after | 1.63, 1.60, 1.64 | 0.57, 0.60, 0.56 | 1,021, 923, 938 | 1,652, 1,608, 1,724 | 12, 15, 22 |
| `crowd`, before | 1.86, 1.73 | 0.09, 0.09 | 1,098, 1,255 | 1,094, 1,104 | 9, 8 |
| after | 1.79, 1.87, 1.71 | 0.07, 0.08, 0.09 | 935, 1,030, 892 | 1,168, 1,131, 1,206 | 10, 8, 11 |
| `peak-b`, before | 1.25, 1.25 | 0.03, 0.03 | 694, 749 | 898, 951 | |
| after | 1.24, 1.25, 1.25 | 0.02, 0.02, 0.02 | 662, 707, 661 | 1,058, 1,056, 960 | |
| `storm`, before | 1.40, 1.43 | 0.02, 0.02 | 940, 1,062 | 1,032, 796 | 10, 8 |
| after | 1.43, 1.40, 1.41 | 0.02, 0.02, 0.02 | 950, 949, 823 | 909, 978, 1,008 | 8, 9, 9 |

**No CPU was saved, and it may have cost a tenth.** The tail of `swarm` was longer in two pairs of three. These runs are light, and a third of a profile's samples were the compiler's, so a run at saturation must settle that.

Pulling by itself, in `swarm` with 20 workstations on four cores of a busy machine, one run a row. [The switches](pulled-pages-switches.diff) turn each part off.

| | KB shipped | per needed byte | waits |
|---|---|---|---|
| All pushed, with the rest of this page but compressed changes | 64 | 1.92 | 1.72 |
| Pulled | 56 | 1.70 | 1.01 |
| Pulled, with changes compressed too (kept) | 48 | 1.48 | 1.00 |

One small pair of runs of `aged` had 2.85 and 43 waits before, and 2.82 and 38 after.

## Compression

| a page of 26.6 KB, half of which repeats | µs to compress | KB |
|---|---|---|
| The JDK's zlib, level 1 | 218, and 49 to expand | 14.5 |
| lz4-java, in Java | 39 | 15.7 |
| aircompressor's LZ4 | 25 | 15.7 |
| lz4-java, native (chosen) | 16 | 15.7 |

The client first expanded blocks with code of its own, and [now uses the library](pulled-pages-review.md#the-decoder). Compressing was 3% of the servers' samples in `swarm`. What the shared pages gain by themselves was not measured.

## What is left

- `drift` and `crowd` miss the target of 1.5. Their values do not compress, and their pages stay pushed. By estimate the excess is wrong guesses in one, and the headers of small changes in the other.
- A workstation with a cache file never pulls. One without may find a pulled page too old for an offline view.
- The client decides, so it is sent a whole pause's changes before it can. A gateway could end the tracking itself.
- There are more mechanisms than before. Cold pages became pulled ones, and other nodes' pages shared ones. `Trends`, the shared backlog and the refreshing of withheld values stay, since pushed pages need them.
- Guesses yield as before: the client stops them while its answers queue. A gateway does not know that its own link is full.
- The profiles are flat after the sockets. Of the servers' samples, finding a change's base and difference took 5%, and its heat 3%. Of the workstations', applying changes took 8%. None of these was changed.
