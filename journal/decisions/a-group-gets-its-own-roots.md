# A group gets only its own roots

**This was undone,** and is kept as [a diff](a-group-gets-its-own-roots.diff). All groups still read all roots, as in [areas](areas.md).

An independent model tester broke it in two ways, each worse than the leak:

- **Lost roots.** A cache file that a group had filled was used with a writer's credentials. The cut buckets had current versions, so that writer's `setRoot` deleted the other roots of its bucket, 11 of 500, with no error. Emptying the cache when the group changes mended that, but not for clients of 0.7.0, or for a cache file that had lost the file beside it.
- **Missing roots.** After a grant by 0.7.0's command, or an interrupted one, a group was told that a granted root was absent or denied.

Both come from one version with two values. A next try should give each area buckets of its own, in its own shards, so that nothing is cut. That is a new stored format.

## The design that was undone

A root's name often names a ship or a customer. Hiding it in the library would hide nothing from a program that reads the bytes, so the gateway takes the entries out of each bucket that it sends to a group (`ShownRoots`). That breaks the rule that a version has one value, in two places.

**Differences.** One from the stored value does not fit the cut one. So a group gets buckets whole, and they are cut only from cluster version 0.8 on, when no node sends such a difference.

**A cached bucket is too short after a grant,** though its version is current. The options were weighed on paper:

| option | price |
|---|---|
| Clients drop the roots when their rights change | Clients of 0.7.0 would call a granted root absent. Cache files and site nodes each need the rule too |
| Distrust the whole cache | That voids the history, and so rebases every editing session |
| Encrypt each entry with its area's key | No earlier client could read a root |
| **`area grant` stores those buckets again, unchanged** | Chosen. Every cache follows by the usual rules. It is a commit of its own, so an interrupted grant must be run again, and the command must be 0.8.0's |

**A name that is not there.** A denial must not read as absence, and telling the two apart would let a group try names. So every name outside its list is denied. A program that asks whether a root exists uses `roots()`.

**What remains.** A group sees that some bucket changed, and the library's four fixed roots.

## A second look, on paper

Nothing was built, since each design fails on 0.7.0's clients, which a group may run and which know only the 64 shared buckets. A node can give such a client one of three things:

| what it gets | result |
|---|---|
| Whole buckets | The leak. It is the group that chooses its client, so no rule for newer ones closes it |
| Cut buckets | One version with two values, as above |
| A denial | Its programs stop working |

Cut buckets could carry a marker, with gateways refusing any commit that writes it back. That ends the lost roots. But a writer with a group's cache file would still be told that a root is absent, and so would a group after a grant.

Buckets in each area have a second problem. A writer of 0.7.0 sets a root only in the shared bucket, so the area's would be stale until every writer is newer, and so would it be after that writer's undo or import.

So a sound fix begins only at `oldest-client 0.8`. From there the cheapest design seems to be: deny groups the page of roots, and answer a new request with a group's own roots at a snapshot. Their transactions would still name the buckets as read, which validates them.
Stored data, undo, export and backup would stay as they are. The answers need a place of their own in the cache, the cache file and site nodes, keyed by the group's rights, for offline and recent views. Until that setting the names stay visible.
