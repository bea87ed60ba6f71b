# An edit names its objects' areas

This holds. It replaces the guess by `openedAt` in [areas are sets of shards](areas.md), which remains for edits that have no record.

## The problem

An independent model tester found five ways in which the library stored a private object in a shared area. In each, an id was kept from earlier and taken for its area:
a range of spare ids, an import's journal, an edit's ids after a restore, and a key's id in a redo. Shard numbers are dense, so a lost one is given to the next area.

## Options

| option | why not |
|---|---|
| Each commit names the area of each new object, and the sequencer checks it | The client knows the same table of shards, and it never changes within a history. The hard part is to remember the name, which this does not help with. It would also cost every commit bytes, and wait for `upgrade finish` |
| Shard numbers leap after a restore, as pages and commits do | Topologies, ledgers and backups are lists by shard |
| Extend the guess by `openedAt` to changed objects | It tells that a shard is another's, but not where the object belongs. The object went to the client's `withArea`, which may be a third ship |
| **The edit stores the name, by shard** | Chosen. A few bytes an edit |

None of the others was built.

## The rule

The cluster hands out pages by an area's name. Whoever stores an object under an id from earlier asks `AreaChoice.liesIn` with the name that it is meant for:
spare pages, a redo's ids, the rebase, the save, and a resumed import. An alternative records nothing, since it is stored in the history of its ids.

After a restore an object gets a new id in the area of its name. If there is no such area, the session keeps its edits and says so. An edit with no record, which is one outside all areas or of 0.7.0, goes outside if its shard was lost.

## Cost

A step with such a record has format 3, which 0.7.0 cannot open. All other steps stay in format 2. Each area's spare ids have a file of their own beside the cache file.
