# The cache offline, its file, and watches

Figures are from one program with three nodes in its own process, on a busy machine: 20 zones of 5,000 typed objects, one run for each version.

| | `2506db9` | now |
|---|---|---|
| zones readable in one offline view, after a restart and one edit that was read | 1 | 20 |
| `hitRate()` after a cold walk with `getAll` | 1.0 | 0.006 |
| cores used by the whole process, for 20 changes a second under 20,000 watches | 2.5, 2.7 | 0.27, 0.21 |

## Offline

The view was right to refuse: the other zones were verified only up to the commit at which the file was saved, and pages were checked only when read.
Keeping zone 0's old version would have made all 20 readable at that old commit. That was not built, since it would hide the user's own newest work.
Instead all unverified pages are checked in the background, one batch in flight, which replaces the batch that each miss took along.

Pages that go cold fall behind in the same way. Checking them periodically would not help, since a busy page goes cold again at its next change. So a
client with a cache file lets no page go cold, and pays with the changes that it then receives. That cost was not measured.

An offline view has no `close`, so its pin on old versions expires when idle. A weak reference would have made the simulation depend on the collector.

## The file

Compaction wrote out what was in memory, so a run with a small heap dropped the rest. It now copies the file's own records. The file's bound is the larger of the cache's and
the size that its last index lists. Counting all records instead would let garbage raise the bound at every run. Each copied record gets the newest commit
number, because the last intact record tells the next session which history to check. The Windows behaviour was not tried on Windows.

## Watches

Each watch had a thread, and every change woke them all. One thread for all watches would let one listener, or one dead shard, hold up the rest. So watches are
indexed by page, and one that has work gets a thread for one round. A listener's `Error` or interrupt then ends with that thread.

Those threads were first virtual. As many computing listeners as cores then stopped every other watch, so the first 256 at a time are platform threads.
