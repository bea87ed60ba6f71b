# A parallel import that resumes

**The problem.** Import ran on one thread at about 50,000 objects a second, so the ship would take 19 hours, and any failure began it again. Every name was a random access to a table on disk.
Ids were known only after an object's creation, so objects with forward references were written twice. Every batch changed the journal's head, so only one could be in flight.

| stage | now | runs on |
|---|---|---|
| Cut | Chunks of 1 MiB end between `}` and `{` at a line break, which also holds for indented JSON | One thread |
| Parse | An object is kept as its bytes with a gap for each reference. Names within a chunk are resolved there | All cores |
| Join | A distribution sort by the names' hashes, in further passes until a bucket fits in memory. The matches are sorted back | All cores |
| Lay out | The same breadth-first walk, over mapped arrays | One thread |
| Allocate | All pages first. The journal lists runs of pages | |
| Store | Blind writes, four batches on each connection | All cores |

## Figures

`./keelson bench features transfer`, with three nodes on the same four cores of a busy machine. Single runs, in objects a second.

| | objects | import | import of its export | export |
|---|---|---|---|---|
| 0.4.0 | 1,000 | 1,200 | 3,200 | 6,100 |
| now | 1,000 | 1,050 | 2,500 | 6,900 |
| 0.4.0 | 1,000,000 | 57,000 | 72,000 | 335,000 |
| now | 5,000,000 | 187,000 | 205,000 | 377,000 |

Of the 26.7 s, parsing took 10.6, the join 0.8, the layout 1.0 and storing 13.8. A small import is about 0.1 s slower.

## Choices, and what went wrong

- **Names are compared, not only their hashes.** Hashes of 128 bits would make smaller records, and a wrong reference merely unlikely.
- **The layout is not sorted.** A walk by sorted levels takes a pass for each level, and a chain has as many levels as objects. So a shuffled file that is larger than memory costs a random read for each object.
- **Allocating first would have put everything in the first few shards,** since shards open as they fill. An allocation now says how much it will hold, and the leader counts that for the rest of its term.
- **A journal of page numbers must not be copied.** The old one held references, which stayed true in an export. Export now leaves unfinished imports out, and import refuses the list's type.
- **Batches no longer form a chain,** so a rollback of all disks could lose some unseen. Each note of progress first reads one object of each new batch. No test rolls disks back under an import.
- A file with all its objects on one line has no cut. The first version held it in memory whole. It is now parsed on one thread, a block at a time.
- A second run parses again, and recognises its file by a SHA-256 of the text and a sum over the layout. Keeping the scratch files would save that time, and tie the import to one machine.

Export kept every id and every reference as a long, and searched the one list for each of the other. Three bitmaps replace them, at a bit for each id.

## Left to do

- A million objects a second has not been shown. One try on 32 cores, with 6 million objects into six nodes and then the backup benchmark, was cut off after 130 s and left no figures.
- The largest run was 12 million objects with scattered references, on a heap of 300 MB. It was killed and resumed. The join's further passes are tested only with small tables.
- Sets are sorted on one thread, with 8 bytes of heap for each member. Export is one thread.
