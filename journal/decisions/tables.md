# Indexes that the database maintains

## The problem

A trial CAD tool on a ship of a million objects kept four indexes by hand, in string keys, with a grid of its own for boxes. A plain `delete`, an undo or another tool went around them.
Its "where is it used" joined ids into text, so after an export and an import it said that nothing used a valve. Its copy for a sister ship had the same fault.

## The design

A member names its table in its first stored field. After the body, each commit derives the entries from the bytes before and after (`Upkeep`). No server changed.

| question | chosen | turned down |
|---|---|---|
| Where indexes are maintained | Under all layers, in the transaction. Sessions, resolving by value, undo, the bridge and raw bytes then need no code of their own, and nothing new is stored with an edit | In `ObjectTransaction`: every other way to write needs a rule, and a session would carry entries for definitions that have changed since |
| Uncommitted writes in a query | Every value ever written gives candidate keys, and each candidate is held against the member's value | Changing the trees before a query: it has no meaning in a session, and a swap of two tags would fail halfway |
| A write that has not seen what it replaces | It is fetched only if the root `keelson.tables` exists | Always fetching: a database without tables would pay for each large or blind write. Now it pays one read of a root |
| Who knows an object's users | The target is in a table, which lists the tables that use it | A list of all tables: each deletion probes every ship. Entries in the target's table: an unfinished copy would be visible there |
| Import and copy | Carry no entries, and build them | Sorting nodes in place, as for sets: a file that a person has edited would keep wrong entries |
| Rising tags | 128 trees, by a hash of the first value | One tree, whose last leaf all writers share. Other counts were not tried |
| Equal values | Ordered by the member's id, with its page scrambled | The plain id: new pages rise, so new members would share a leaf |
| Boxes | Cells of 8<sup>n</sup> for each axis, and a scan that skips empty runs. The box is in the key | An R-tree writes its parents. Fixed cell sizes need a unit |
| Where indexes are declared | Typed constants, stored with the table | Annotations: a query would name a field by a string, and two versions of a tool could disagree |

## Wrong guesses

- **A build that reads each member again in the commit that enters it.** Batches are sorted by key, so they read members at random, and rounds had to fit the cache. Loading the 150,000 objects of a small `tool` ship took 116 s.
  Writers now leave a tombstone for each key that they remove during a build, and a batch reads only its leaves. 200,000 then took 24 s. Both runs shared four cores with other work, so only the order of magnitude counts.
- **Full pages of leaves,** as an `Index` has. A cold look-up by tag was sent 63 KB, and then every change to those leaves. With four nodes a page it is 8 KB. The two tables had 3 million and 200,000 members.
- **Scanning each stripe as a session scans an index.** A merge looks one entry ahead in each, so "the first tag from here" would have clashed with most later tags. `StripedScan` records only what was consumed.
- **Streams that see later writes,** as those of an `Index` do. A loop that moves what it finds would meet a part again. A query now answers as of its call.
- The simulation found that an open transaction asked for `keelson.tables` after its reading had ended: 108 seeds of 640 failed.

## Numbers

One node and one client on four cores of a machine with a load of 45 to 80 on 32, one run. All answers were checked. The large table still had full pages of leaves.

| | 200,000 members | 3 million |
|---|---|---|
| Creating members, a second | 48,000 | 66,000 |
| Adding an index by tag, item, box | 3.4, 2.6, 2.2 s | 37, 19, 25 s |
| A warm query for a tag, an item's 100 users or a box of 25 | 0.4 ms | 0.4 ms |
| A warm range of 100 tags | 0.7 ms | 2.0 ms |
| Requests for any warm query | 1.00 | 1.00 |
| A copy with its indexes | 5.9 s | 60 s |

**Lost attempts.** In the simulation (`TableWritersTest`), each writer starts cold and twice adds a part with the next tag and the same catalogue item. The target is under 5%.

| writers | commits a second | the item's earlier users | lost |
|---|---|---|---|
| 200 | 500 | 20,000 | 1.2% |
| 3,000 | 500 | 20,000 | 3.9%, with the refresh below |
| 3,000 | 1,000 | 20,000 | **8.7%** |
| 3,000 | 250 | 100 | **9.8%** |

Stale caches were the first guess. A refresh before the upkeep gave 9.5% in the third row, and was taken out. The next guess, untested, is that a split writes a branch which the writers of 48 leaves have read.
With 3,000 real connections and a node on the same four busy cores, and the last row's item, `bench features TABLE` timed out twice. The cause was not found.

**The workload `tool`** has only been run small, on those cores: one node, 10 workstations, 130 transactions and 5 reviews a second, one run each. The servers are nearly idle there, so their CPU says little.

| | `drift --typed` | `tool` |
|---|---|---|
| Server cores | 0.30 | 0.27 |
| Bytes and requests for a transaction | 20 KB, 3.1 | 46 KB, 4.4 |
| The client's CPU for one | 3.9 ms | 10.3 ms |
| p99 of reads and of updates | 24, 24 ms | **44, 502 ms** |

That run of `tool` had the refresh and a profiler, and two simulations shared its server's cores. Two runs with three nodes and the default 100 reviews a second fell behind by seconds, at 166 of 260 and 103 of 400 transactions a second.
Their clients were short of CPU, and writers waited up to 10 s for reservations, probably of the zones' sums. All answers and audits were right. So `tool` has not held its limits yet.

## Checks

`TablePropertyTest` holds queries and refusals against a map, through `write`, `begin`, sessions in memory, in files and as alternatives, raw bytes, undo, and added and dropped indexes. It has one thread.
The simulation's `TableWork`, on every 64th seed, has three engineers compete while a planner builds indexes and copies the ship, and all crash. It has a world of its own, outside the oracle.
In the torture run, one index of the clerks has a table with the same entries beside it. `CopyTest` kills a copy before each of its commits.

## Left to do

- A value with few members has few leaves. If thousands of writers take it up at once, they queue for those until it has grown. Stripes by member would end that, and make every look-up read them all.
- A build and a copy run on one thread. A copy keeps its ids in memory, by page.
- The bridge cannot query a table.
- A clash over an entry names the key, but calls the index `Index<Table>`.
- A session allows 512 bytes of entries for each member. With far more, it can grow too large to save.

## An independent model review

- **Fixed: a copy or import of more than one round could fail whole.** A round's declared references needed the target's table to be attached, which it was only once the loaded ids had reached it. A batch now attaches its targets' tables.
  `CopyTest` shows it by calling the builder in that order. An import and two copies of 40,000 members with small heaps did not meet it.
- **Fixed: a build went on after its copy or import had been discarded,** and a failed copier ran a second discard beside the colleague's. Either could leave nodes behind. Every commit of the build now checks the journal.
- **Listed: a blind write over untyped bytes** trusts the cached value, which may have become a member. The rule that ends it is to count every blind write as unseen in `Tx.replacedAtCursor`.
  Each would then read `keelson.tables`, against the promise that the byte layer's `overwrite` reads nothing. It was not tried.
- By hand, on one node with 40,000 members, before those fixes: `keelson check` found no fault after a backup and restore, nor after an import that was killed at its indexes and resumed.
- Only read, with no fault found: `Upkeep`, the tombstones, `checkUnused`, undo and `QueryWatch`. Not checked: sessions' own code, renamed fields, and why `bench features TABLE` times out. That step now comes last.

The blind write of plain bytes was closed afterwards, by the rule that no blind write trusts its cached value. It costs every `overwrite` the read of one root.
