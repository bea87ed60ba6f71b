# Typed objects, indexes, import and export

## Figures

    ./keelson bench features [typed] [index] [watch] [transfer] [--size N,...]

Each size gets a new cluster of three node processes on loopback, with fsync and three replicas. The
answers are checked. "Warm" and "in the cache" figures are the median of seven runs after three; the
rest are single runs, and those of size 1,000 are mostly JIT warm-up.

The machine had 32 cores and **a load average of 70 to 110 from other work**, so anything with a round
trip is slow and noisy. Trust the ratios. Each cell shows two runs, at `5efa7b9` and at `7265520`.

| typed objects of about 100 bytes | 1,000 | 1,000,000 |
|---|---|---|
| follow a reference in the cache, plain bytes | 55, 146 ns | 90, 111 ns |
| the same, typed | 46, 74 ns | 141, 189 ns |
| **typed / plain** (target: under 3) | 0.8, 0.5 | **1.6, 1.7** |
| typed / plain in transactions of 1,000 reads | 0.6, 0.7 | 1.1, 0.9 |
| cold, a page a round trip, typed | 163, 324 µs | 20, 15 µs |
| create, plain, a second | 4,700, 1,300 | 267,000, 116,000 |
| create, typed, a second | 5,900, 1,500 | 223,000, 103,000 |

The plain walk is the fastest there is: `read` into one buffer. The ratio is taken through the
offline view, because a commit's round trip hides the difference.

| index with 14-character keys | 1,000 | 10,000,000 |
|---|---|---|
| load with `putAll` | 0.07, 0.16 s | 14, 26 s |
| get, warm | 0.35, 0.85 µs | 1.7, 9.5 µs |
| get, cold cache | 0.06, 0.19 ms | 2.5, 5.2 ms |
| range of 100 in its own transaction, cold | 4.7, 5.4 ms | 7.4, 5.5 ms |
| scan all, cold | 17, 24 ms | 11.7, 10.7 s |
| scan all, warm | 6, 3 ms | 0.55, 0.82 s |
| 16 cold clients, a random put a transaction, a second | 711, 327 | 1,104, 483 |
| reruns a put | 0.26, 0.27 | 0.000, 0.000 |

| transfer, about 210 bytes a line | 1,000 | 2,000,000 |
|---|---|---|
| import | 0.45, 1.5 s | 42, 61 s |
| export | 0.07, 0.41 s | 5.7, 7.8 s |
| import the export | 0.15, 0.49 s | 37 s, not finished before the run was stopped |

With `-Xmx128m`, the commands themselves imported 1,000,001 objects in 25 s and exported them in 7 s.

| from starting a write until all watchers have it, median | 1 client | 250 clients |
|---|---|---|
| back to back, which shows the bound on the rate of pushes | 102, 104 ms | 103, 102 ms |
| after a pause (second run only) | 36 ms | 45 ms |

## The worst gap: single puts

A `put` cost 55 µs against 1.4 µs an entry for `putAll`. The client caches decoded values only for
committed versions, so each put decoded, twice, every node on its path that the transaction had
already written. `af225a8` remembers written nodes for the transaction. Old and new builds ran side by
side, three times, with 20,000 operations on an index of 100,000:

| µs each | before | after |
|---|---|---|
| put | 138, 75, 106 | 47, 29, 18 |
| remove | 49, 38, 54 | 20, 16, 8 |

Each put still encodes its whole leaf. Putting that off until commit would save it, but the byte layer
of the same transaction would then see old nodes. That was not built.

Import is the next gap, at about a fifth of the rate of `create`. The guess was that commits made one
after another would dominate. In a profile, checking the file took 70% of the main thread's samples,
spread over parsing, doubles and the table of ids. It runs on one thread.

## Decisions

These were reasoned, and the alternatives were not built.

**Jackson's CBOR parser and tree, with our own binding of records.** Keeping unknown fields needs a
walk of the stored tree beside the declared types, and so does refusing mutable types. With those two
written, Jackson's bean binding would add only things to turn off: coercions, getters as properties,
and annotations that let data name a class.

**Unknown fields are merged at `put` from the stored bytes.** A field for them in each record would
burden every application, and a table keyed by instance would lose them at the first `withBore`. The
price is that list elements must be paired by a rule (equal, same first field, same position), which
cannot tell an element replaced in place from one edited, and that blind writes drop them. That price
proved too high: see [older tools](older-tools.md).

**An index holds references only.** Nodes are then small and bounded, editing a part never touches its
leaf, and there are no unknown fields in nodes. Leaves are not linked and no size is kept, because
both make writers conflict. Nodes are ordinary documents, so export needs no special case.

**Import checks everything, then creates, then sets roots.** Bad input thus writes nothing. Ids exist
only once created, so an object that refers to a later batch is written twice. Breadth-first order
keeps those to the parents, and keeps an assembly's parts on one page even when they link to other
assemblies' parts. A killed import leaves unreachable objects, and nothing collects them.

**Names are numbered by a hash table in scratch files.** They used to spill to RocksDB, which came with the server. Once the server
had [its own store](compaction.md), that one map cost 92 MB of the download. With `-Xmx128m`, an import of 1,000,000 objects
in 80 MB took 14 s and 132 MB of scratch before, and 11 s and 216 MB after (one run each).

**Import does not interpret values.** Of 56 respellings of a sample file, none was misread: text
stays as typed, and ids must match exactly. Two led to changes. An empty file, as a failed export
leaves, had "succeeded", and the error for `NaN` gave advice meant for users of the parser.
