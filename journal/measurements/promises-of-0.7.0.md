# The promises that 0.7.0 adds or changes

Model-listed from the manual and the changelog, by an independent model tester. It continues [the list of 0.5.0](promises.md), and an id from there keeps its subject.
Exceptions drop their suffix, as in `Conflict`. It describes the manual of a7a07923. [An earlier record](independent-test-of-the-record.md) and [that of the final code](the-record-of-the-final-code.md) say what was checked, and how.

## Editing

These replace L27 and E2 to E5.

| id | promise |
|---|---|
| E20 | `modify` is given the present value. The edit clashes if the session last showed an older one, and a redo clears that |
| E21 | `put(ref, from, to)` writes only the fields in which `to` differs from `from`, and throws `StaleValue` if a colleague has changed one of them |
| E22 | A plain `put` or a deletion clashes if a colleague has changed the object since the session first showed it. No redraw, redo, merge or save ends that, and a session's file remembers it |
| E23 | `redo` accepts only the listed clashes and displayed changes, and otherwise throws `Conflict`. It does not run a plain `put` over a changed value that the session had shown |
| E24 | `merge` keeps each stored field that only one side changed, and asks about each that both changed, even to the same value. It refuses while another clashing edit only read the object |
| E25 | `resolve` gives a null `base` unless it is certain. It refuses if both sides made the same change, or if its function would decide a field that the record does not see whole |
| E26 | A redo gives the same key the same id. It throws `NoSuchObject` and keeps the edits if one created something without a key, or if a later edit uses an object whose key is gone |
| E27 | After a restore, an edit clashes if what it read has another value, and as `Unverified` if one of its objects needs a new id |
| E28 | A typed write adds a reference only to an object that exists, has existed or is created with it, or that something which it read refers to |
| E29 | Spare ids live beside the cache file. If ids collide all the same, the session refuses reads and edits until it is reopened |

## A second site

| id | promise |
|---|---|
| M1 | Mirrors vote in nothing and serve nobody. No commit waits for them, also when the link is slow or cut |
| M2 | `add-mirror` ends when the site could take over. `drain-node`, `replace-node` and `maintenance` work on mirrors |
| M3 | A switch-over loses nothing, and workstations move by themselves. If it is interrupted, a take-over at the new site loses nothing |
| M4 | A take-over happens only on an order, may be repeated, and refuses while a quorum of the main site is heard, or while an absent mirror may have more than restarted ones |
| M5 | It keeps the database as it was at one point of the log, with that point's history, baselines, claims and revocations. History is kept as far as the mirrors had room for it |
| M6 | It keeps every commit for which `awaitSecondSite` has returned, unless most of a shard's mirrors have lost their disks or are declared gone. The call throws `CommitLost` for a lost one |
| M7 | A transaction sees the old history or the new one, never a mix. Caches, cache files and site nodes drop what is newer than that point |
| M8 | A lost commit's number is never given again, and throws `SnapshotTooOld`. A commit in doubt that was lost resolves as aborted or unknown |
| M9 | Unsaved edits stay, and clash where they rest on a lost commit, which the clash says. `onLostCommits` tells a program of its own losses |
| M10 | The old nodes halt before their logs change, and `lost-commits` lists what only they have |
| M11 | `status` is degraded once the lag passes 5 s. While three mirrors copy objects or history after a long outage, a take-over is possible from the state before it |
| M12 | If the whole main site is rolled back, its mirrors stop following it and stay ready to take over, and `status` says so |

## Upgrades and tools

| id | promise |
|---|---|
| U10 | From 0.6.0, nodes restart one at a time and no call fails. They can go back until `upgrade finish`, and not afterwards. Clients of both releases work throughout |
| Q1 | `query` answers as of one commit |
| Q2 | `update` stores only the cells that were changed, all or none, and refuses a row whose object has changed since the query |
| Q3 | `revert` takes back an author's commits by field, in one commit that can be undone. A field that no longer has the author's value is a conflict |
| Q4 | An undo that fits a transaction is atomic. A larger one first checks for later work, then commits in parts that each keep the tables' constraints, and is finished by running it again. This narrows C46 |
| Q5 | A cold query waits once for each level of its index, and a loop of distant queries only a few times in all. `site preload` loads all that a root leads to |
| Q6 | A save records up to 20 labels of its edits. The object page finds a table's members by the first field of an index |

## Damage and links

| id | promise |
|---|---|
| D1 | A node with a damaged log or index refills itself if its peers are healthy, it has room for the data twice, and no earlier `damaged/` is left. Otherwise it exits with 78. It never deletes `damaged/` |
| D2 | Nodes find and replace dead connections, also those that drop only large packets |
| D3 | A large commit over a slow link between nodes does not expire on its way |
| D4 | A node that is full of workstations lets an admin's commands in |

## Recent views

| id | promise |
|---|---|
| V1 | `readRecent` shows the state after one commit, which has every commit that was acknowledged the stated age before the call. Without one so young it waits, and throws at its timeout |
| V2 | It has the client's own commits, all that its watches and followed queries have reported, and all that its earlier recent views showed |
| V3 | It throws `IllegalState` inside an update or edit |
| V4 | A save validates all that a `writeRecent` read |
| V5 | A redraw of cached objects does not wait, at any distance, while colleagues change them |

## Areas

| id | promise |
|---|---|
| A1 | A group reads and changes only the areas that it is granted, by any call, command, page, site node or the bridge. A denial throws `AccessDenied`, and never reads as an absent object |
| A2 | Only these stay visible: roots' names and ids, the ids in references, commits' numbers and times, baselines' names and authors, the nodes' addresses, and who changed, locked or claimed its own objects |
| A3 | An object never changes its area. A new one goes to its neighbour's, the client's named one, or the one that its transaction changes, and is refused if that is not clear |
| A4 | Once a right is taken away, no commit that needs it succeeds. Clients and site nodes erase what they may no longer read, from their files too, and keep unsaved edits |
| A5 | Rights survive restarts and a take-over. A restore has those of its backup, and serves no group until it is promoted |
| A6 | One key can be revoked, for ever and through its renewals, while its owner's name stays usable |

## Has a promise become weaker?

The tester compared the guarantees, the known issues and the page on the second site at 6fb200aa and at a7a07923, between which the manual was rewritten.
**The five promises, and those for recent views and for losing a node, are as strong as before.** Three statements around them are narrower:

| statement | before | now |
|---|---|---|
| Machines that were once all the voters are rolled back | They serve old data until a later node reaches them | They also do so while mirrors reach them. They did before, and the text was wrong. M12 is new |
| A take-over after a long outage, with a mirror down or over three that are not in three zones | Refused until the objects were copied. After that it could lose history and baselines | Refused until the history is copied too. That closes a loss, and lengthens the time in which only `salvage` works |
| History after a take-over | Kept, except what the mirrors were still fetching | Kept as far as the mirrors had room. The old exception is gone, and this one was not stated |

The known issues also admit three more cases: a plain `put` clashes needlessly after a take-over, `revert` can leave an object that its record refuses, and a retried save beside a hot object can need over 20 tries.

Stronger now: no known issue loses history, recent views include what followed queries have reported, and drained old nodes without TLS are no longer an exception to a take-over.
E28 has left the manual, and is stated only in the Javadoc of `ObjectTransaction`.
