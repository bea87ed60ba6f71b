# Larger scratch mappings, and exports of one root or type

## Mappings

`DiskLongs` mapped 4 MiB at a time. Two million parts with three references took 97 mappings, so Linux's 65,530 would run out near 1.35 billion objects.

| Option | Cost |
|---|---|
| Chunks of 1 GiB, written out | Each array of the smallest import takes 1 GiB |
| Chunks of 1 GiB, left as holes | A full disk is a fault on access, not an exception |
| Doubling chunks, written out | Up to twice the disk |
| Doubling chunks up to 1 GiB, written out 4 MiB at a time (chosen) | None where files can have holes; elsewhere up to twice the disk |

Only the last was built. A terabyte takes 1,032 mappings in place of 262,144. That is arithmetic, which a test checks: no import of that size was run.
The test stands in for a full disk with a write that fails.

## One root, one type, CSV

- A root is walked breadth first, with the queue and the set of seen ids in scratch files. The ids are then merge sorted and the objects read again,
  because import keeps a page together only if its objects are adjacent. Filtering a scan would have saved the sort, but reads the whole database for a small root.
- An export of one type leaves references to other types undeclared, so import refuses it. Declaring them deleted would make it importable and silently break them.
- CSV reads the objects twice, first for the columns. Only the columns' names stay in memory, and their number is limited.
- Text that a spreadsheet would run or convert gets an apostrophe. `="007"` would hide the mark, but is itself a formula and is awkward for other readers.
- The id's column is `$id`, since many records have a field `id`.

One run each, on 500,000 objects with two references each, one node, a heap of 96 MB and four cores of a heavily loaded machine, start-up included:

| Export | Seconds | Check |
|---|---|---|
| Everything | 5.1 | |
| `--root`, which leads to everything | 11.8 | The same lines as the whole export |
| `--type --csv` | 7.6 | Python's reader finds 500,000 distinct names, each with its number |

Importing them took 13.6 s.

Left to do: no real spreadsheet has opened the CSV. Month names in other languages are not marked. A root's objects are read twice, and three times for CSV,
and a long chain takes a round trip for each page. Import still runs on one thread and cannot resume.
