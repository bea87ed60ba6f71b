# Bugs at the limits that stay open

Two of these nine are fixed, and lead to their own files. **No fix has been tried for the other seven.** None loses data or answers wrongly. Each has a row in the [known issues](../../docs/known-issues.md), and a test that is expected to fail.
The causes come from reading the code and from the testers' controls, so no fix has confirmed them. The testers ran 0.7.0 on busy cores, and their times are rough.

Each test throws an exception of its own, and only where the bug's bound is missed. A hang or a wrong answer fails it in the ordinary way.

## Workstations pile onto one node after all have restarted

[Fixed.](workstations-piled-onto-the-first-node.md)

## A small edit of a large object starves beside a hot object

[Fixed.](a-refusal-starved-an-update.md)

## The leadership goes to an unfit node

[Fixed.](the-leadership-went-to-an-unfit-node.md)

## Many loaders of one table are refused

[Fixed in a new format](loaders-of-one-table-took-turns.md) of tables, which waits for `oldest-client 0.8`. Open for other tables, and for one that has indexes while it is loaded.

## `addIndex` writes with the square of the table's size

[Fixed.](add-index-wrote-quadratically.md)

## A large value in a full cache is decoded at every read

[Fixed.](a-hot-value-was-decoded-at-every-read.md)

## Commits of new objects slow down with a cache file

[Fixed.](commits-slowed-down-with-a-cache-file.md)

## A snapshot fetches changed objects many times over

[Fixed.](a-snapshot-fetched-changed-objects-many-times.md)

## The commit time and the conflicts hide contention

[Fixed.](the-commit-time-hid-contention.md)
