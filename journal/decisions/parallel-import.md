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
- **Batches no longer form a chain,** so a rollback of all disks could lose some unseen. Each note of progress first reads one object of each new batch.
- A file with all its objects on one line has no cut. The first version held it in memory whole. It is now parsed on one thread, a block at a time.
- A second run parses again, and recognises its file by a SHA-256 of the text and a sum over the layout. Keeping the scratch files would save that time, and tie the import to one machine.

Export kept every id and every reference as a long, and searched the one list for each of the other. Three bitmaps replace them, at a bit for each id.

## An independent model review

- **A run that had been taken over went on building indexes.** Those transactions read no token. After the other run had finished and a user had deleted members, it added 9,867 entries for them.
  They are now steps of the journal, which also stops a run whose earlier steps were rolled back.
- Exports now leave out unfinished imports, so a test that proved "nothing is left" by an export proved nothing. It scans now.
- `NameJoinTest` lacked the old test's empty, long and NUL-bearing names, and has them again. The discard while linking became one while indexes are built. The counts that compare with a scan are as strict as the exact ones were.
- New tests kill an import while it builds indexes, and roll its only node's disk back. Both passed at once.
- Files with a BOM and CR LF, or in two gzip members, were imported. Cut or damaged gzip, UTF-16, Latin-1 deep in a gzipped file and a cut last line each got a message with the cause.

## Left to do

- A million objects a second is missed. On 32 cores (AMD EPYC) with three nodes, at `c4a0f135`, 5 million took 16.1 s, or 310,000 a second: parsing 8.3 s, the join 0.8, the layout 0.7 and storing 5.8. One run.
  Parsing took 10.6 s on four busy cores, so something in it does not scale. Look there first.
- The largest run was 12 million objects with scattered references, on a heap of 300 MB. It was killed and resumed. The join's further passes are tested only with small tables.
- Sets are sorted on one thread, with 8 bytes of heap for each member. Export is one thread.
