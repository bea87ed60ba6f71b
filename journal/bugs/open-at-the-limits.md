# Bugs at the limits

These nine stayed open after the first fixes of 0.8.0. Each now leads to a file of its own.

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
