# A typed write adds a reference only to what has existed

This holds.

## The problem

A program can hold the `Ref` of an object that will never exist: that of an aborted transaction, a discarded edit, or an edit that was redone. A session refused its own such ids, but any transaction stored one without a word.
0.6.0 listed this only for redos. A model's study showed that it needs none, and that another process can do it too, so no list of lost ids in a client is enough.

## What "has existed" can be known from

A shard keeps the commit number of each deleted id for good, apart from the history, so that a cached copy of any age is found out. So version 0 means "never", and any other version settles the question for ever, however stale its source is.
The check therefore needs no place in the read set, causes no conflict, and does not depend on how long the history is kept.

The design assumed that this is the whole story. It is not:

- A full backup scans only live objects. After a restore, an object that was deleted before it has version 0.
- An import gives each deleted target an id that is never written.
- Earlier releases, and byte writes, check nothing.

So a sound database can hold references with version 0, and `tx.create(tx.get(x))` must still work. A reference is also accepted if the replaced value held it, or if any object, index node or root that the transaction read does.
That search runs only for a target that would otherwise be refused. What remains is a refusal: after a restore, a value that was read in one transaction, and refers to a deleted object, cannot be stored in a new place by another.

## The check

It runs once, at the end of the body, over the final values. Each step takes only what the one before left open.

1. Scan each written value's bytes for references, without building a tree.
2. Drop targets that the transaction writes, and those of which the cache knows any version.
3. Drop those that the replaced value held. That value is scanned only now.
4. Ask the cluster, for all targets together. Up to 64 pages come into the cache, so that the next reference to them is free. For more, it asks only for those objects and caches nothing.
5. Ask again after a read index, since the target may be newer than the cache.
6. Search what was read.

The save repeats it for all the edits. No edit says whether it was made offline, and this way merges, files of earlier releases and restores are covered too.

## Not chosen

- **Reading the target.** A colleague's change to it would be a conflict.
- **Fetching at the transaction's snapshot.** An open transaction's may be hours old, and a `Ref` can come from a later commit by other ways.
- **Checking at each write.** A thousand uncached targets would take a thousand round trips.
- **A check by the servers.** They know only bytes, and the sequencer knows no old versions.
- **Deleted ids in backups.** It would help no backup that exists, and no import.
- **`DanglingReferenceException`.** It is about a table's constraint and names members. Sessions already threw `NoSuchObjectException` for such ids.

## Cost

`ReferenceTargetsTest` counts the waits for fetches: one for 1, 60 or 1,000 uncached targets on separate pages, and none for targets that are cached or were already held. Reads do not pass through any of this. The scan's time was not measured.
