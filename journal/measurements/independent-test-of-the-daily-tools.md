# An independent test of the daily tools, and of the upgrade from 0.6.0

An independent model tester read the new code and used it on real processes: three nodes with TLS, the commands and LibreOffice 7.4, all on four cores of a busy machine. The tools were tested at 408f2d67, and again after each fix up to d43dc638.

## Finds

`update` listed every wrong value in its dry run, but as an ordinary change.

| find | kind | at d43dc638 |
|---|---|---|
| German LibreOffice reads an untouched 12.345 as 12345, and `update` stored it. 383 changed cells in 3,010 untouched rows | wrong value | Refused. `--decimal-comma` round-trips |
| Untouched longs and decimals of 16 or more digits came back rounded otherwise than expected: 80 cells. A NUL left its text | wrong value | Fixed |
| With "Detect special numbers", untouched doubles from 1e7 or below 1e-3 came back with three digits. 3,765 cells were stored. "falsch" became "FALSCH" | wrong value | Fixed, except that two subnormal doubles become 0 |
| An edit of such a cell is cut to three digits, or ignored if those are the same | lost edit, wrong value | The file has held plain decimals since, and the subnormals count as untouched. Not retested |
| 7.5 went into an `int` when another subtype had a `double` of that name. Filling another subtype's column made the object unwritable. A cleared enum or UUID became "", and unreadable | unreadable object | Refused (seen at 19f9dc87) |
| 200 in a `byte`, 40,000 in a `short`, 1e39 in a `float` and "xy" in a `char` are stored, and unreadable | unreadable object | Stays. The manual now warns |
| `revert` saw no conflict where a colleague's changes ended on the script's value | the manual was wrong | Stays. The manual now says so |
| `revert`'s dry run left out roots, sums and sets. One undone commit with a sum blocked it all. Its advice for a large span led in a circle | incomplete list, needless refusal, unclear error | Sums and undone commits retested. The rest was changed, and not retested |
| Typed `;'` lost its apostrophe, and `#REF!` was stored as text | wrong value | Changed, not retested |
| A `long` that holds 4 cannot become 3,000,000,000. WAHR is refused. An `addIndex` in the span blocks a revert | needless refusal | Open |
| A file of another database, or from before a restore, is refused as "has changed". The dry run of `revert` misses claims. A repeated `--key` field keeps only its last value. `backup --at` leaves out later baselines without saying so | unclear | Open |

As the manual says, `--keep-conflicts` leaves sums wrong (-80 in place of 10), and a revert of a creation can leave a reference dangling.

## What held

- **Spreadsheets.** A record of 25 fields that covers most field types, 3,010 rows of random and extreme numbers, and 61 odd texts went through English and German LibreOffice. Sixteen variants of a file (separators, encodings, line ends, blank rows, extra columns, duplicate and swapped keys) gave the clean result or a refusal, but for a file cut inside its last row, which shows as an emptied cell. Java read the stored numbers rightly, and so did Python for one object. A unique index, a session file's merge and `put(ref, from, to)` all worked over them.
- **Queries.** About 30 searches by float, decimal, every kind of time, UUID, enum, reference, list element, absent field and box gave the expected members.
- **Reverts.** 25 scripted cases covered repeats, undo of a revert, sums, sets, swaps, deletions, changes of table, a dropped table, a later index, locks, claims and an open session. `check` found no fault.
- **Faults.** A node was killed during an update of 90,000 rows, and another during a revert of 38,500. Both committed once. After the two reverts all 400,000 weights were as before, and the colleague's ten notes stayed.
- **The past.** `backup --at` and an incremental on it were restored, and a table of 30 members equalled `query --at`. With expired history, unchanged rows could still be updated, and everything else was refused.

## Times

A table of 400,000 members with three indexes. Single runs, each with about 2 s of start-up.

| command | seconds |
|---|---|
| `query` by key; by range, 400 rows; by box, 605 rows | 1.9; 2.4; 2.3 |
| `query` of all, as a table; JSON; CSV of three columns | 11.6; 9.7; 9.1 |
| `update` of that CSV with 0; 1,000; 30,000 changed rows | 8.5; 9.2; 11.8 |
| `update` with 90,000 changed rows and a node killed | 20.0 |
| `update` with 400,000 changed rows, refused as too large | 18.1 |
| `log --author`, 100 commits | 2.0 |
| `revert` of 38,500 members: dry run; applied with a node killed | 12.5; 14.6 |
| `revert` of 50,000 members, refused as too large | 4.8 |
| `backup --at`, 105 MB | 3.9 |

## The upgrade

- Three nodes of the real 0.6.0 went to the new build one at a time, back after `kill -9`, forward again, and through `upgrade finish`. A client of each release moved money meanwhile: 8,066 commits, no error and no wrong total. The slowest round of a commit and two reads took 659 ms. 0.6.0 verified a backup that the new build had taken, and its node refused the folder after the finish.
- The real 0.5.0 went to 0.6.0 without a finish. A new node halted with advice and could go back. A full stop then upgraded with the data whole. A new client waits 30 s before it reports the old protocol.
- The 54 tests of every release's sample folders and files pass.
- The one class that dials nodes was read, and the split of `Placer` partly compared line by line. Neither showed a change of behaviour.

## Not tried

Excel. Typing into a running spreadsheet: edits were made in the file. Killing the command itself, long round trips, a promoted restore, reverts of imports and alternatives, composite keys, `log --follow`, the object page's search, an interrupted `backup --at`, a 0.5.0 client against the new nodes, and adding or draining nodes after the split of `Placer`.
