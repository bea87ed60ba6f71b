# A reference leads to its own object or nowhere

At `2506db9` ids came to name strangers in four ways, each seen through the public API: after an aborted `begin()` (10 of 10), after a
restore for objects deleted before the backup (7 of 7) or made after it (119 of 200), and from another database (100 of 100).
[backup.md](backup.md) had assumed that keeping each shard's next page was enough. It was not, because any client could create in any free
slot of a page that held something. Only the chosen options were built; the others were reasoned about.

## Slots

The servers never hear of an id whose transaction aborts, and a backup lists no deleted ids.

| option | why not |
|---|---|
| Write tombstones on abort | A killed client writes none, and two open transactions can still pick one slot |
| Claim slots by a commit before giving them out | A second durable round inside a body, which may hold a reservation |
| Claim slots in the ledger | State for every page with room, in the memory of every node |
| A nonce beside the id in each reference | Byte-layer ids and all stored references have none |
| List deleted ids in backups | The release's backups have none, and aborted ids remain |

So a client creates only in pages that were allocated to it, and remembers the slots that it gave out, for up to 65,536 pages with room.
That settles aborted and deleted ids with certainty, changes no format, and creates no longer conflict with each other. The cost is
clustering: an object created near a page that another client (or an earlier run of the program) began goes to an overflow page, as it already did
when that page was full. Readers pay a miss for each such page. That cost was not measured.

## Pages

An id has 53 bits, of which 34 number the page, and stored references fix that layout. A clock does not fit: 2³⁴ pages over a century are five a second.
So page numbers leap at random wherever histories can part, and only ever rise, which keeps "in use" one comparison.

| when | the next page | two histories that each take n pages of a shard overlap with a chance of about |
|---|---|---|
| A new shard, or one that the release created | anywhere in 2²⁷ to 2³³ | n in 4 billion |
| A restore | 2²⁶ to 2²⁹ further | none against the original, until that has gone 2²⁶ further; n in 230 million for two restores |
| A leader's first allocation in a shard | 2¹⁶ to 2²⁰ further | for rolled-back disks, n in 500,000 |

The chances are computed, not measured. From the highest start a shard lasts for about 28 chained restores, or 15,000 terms that allocate in it; then another opens.
An original uses up its 2²⁶ in about 120 such terms, after which it overlaps a restore only by the same kind of chance. Ids that two of the
release's databases had both given out stay ambiguous.

## Which database is ours

With a restore rehearsed at a stopped node's address, 6 to 10 of 16 acknowledged commits went to it: a client followed any identity that answered.
Recording the source's identity in the restored database proves nothing, since a rehearsal has it too. The proof is therefore a majority of the
nodes that the client knew, after all have been tried. Two first guesses fell short:

- The list from a session's start goes stale, and retired machines are where rehearsals run. Gateways now announce changes.
- A new client took the only database that opened a session, which is the rehearsal while the real nodes lack a quorum. It now asks those for their identity.

Refusing a database that has fewer than a majority of a new client's addresses would close the last gap, in which no real node answers at all.
It would also shut out every program with an outdated address list, so it holds only for clients with a cache file, and for databases that came from a restore.

## The target

Whether a restore is under way is in the ledger, so the gateway can refuse sessions without reading a shard. Checking the restore's root at each
session's start would have made every session depend on shard 0, and could not cover the time before the restore begins. Beginning a restore forgets
all clients, so that a commit already on its way is refused.

The torture run's restore drill has its own cluster and checker, because the history checker rightly reports the commits that a restore takes back.
