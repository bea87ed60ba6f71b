# Areas are sets of shards

This holds, but [an edit records its objects' areas](an-edit-names-its-areas.md) and a group's seals follow its edits. [The manual](../../docs/operate/areas.md) has the rules.

## The problem

Roles covered the whole database. In a trial, a subcontractor's credentials removed a ship's root and undid the firm's commit, and any reader could back up everything.

## What is labelled

A study weighed three options on paper, and only the first was built.

| option | price |
|---|---|
| Shards | One bit test for each page named. An object never changes its area |
| Pages | 55 million labels for the ship, and a client mixes unrelated objects in a page |
| A database for each ship | A ledger and a history each, and no shared catalogue |

A client with no group pays one comparison for each request and each commit of the feed.

## Where it is enforced

Three places, each a switch over all kinds of message with no default, or a test of ids:

1. The gateway checks each request.
2. All answers pass one wrapper of the connection. Eleven places send on it, so a check in `Sessions` alone, as the study proposed, would have missed some.
3. The sequencer checks writes, locks and claims again. Otherwise a gateway that lags could commit after `area grant none` has returned. For that, a client's registration now records its group and key.

The `wanted` objects of a read index are only hints, so they are dropped from the answer. Denying the request would have stopped every read of a client that still counted a lost object as hot.

## Where an object with no neighbour goes

This was the hard part. `tx.create(part)` needs an id at once, before the transaction shows which ship the part is for. The study says only "its neighbour's area, or one that is named".

| rule | why not |
|---|---|
| Always outside, unless an area is named | Safe, but the firm's unchanged tool adds a part that the subcontractor cannot read, and nothing says so |
| The area that the transaction read last | A cost estimate made from a ship's parts would go to the subcontractor, and a part made from a catalogue item to all groups |
| Refuse whenever an area is changed | Every tool of the firm would need a change |
| **The one area that the transaction changes** | Chosen. The id is provisional, and is checked when the body ends. An update then runs again. An edit cannot, so it is refused if its reads misled |

An independent model tester found that a new object under a new root went into the area, if the transaction also changed that. Roots now count as outside.

What remains: an object that is created alone, and linked by a later transaction, stays outside. That fails closed.

## Withdrawal

My first design replaced the client's cache, as a take-over does. That voids the history, so every editing session would have been rebased, which writes a root, which a group may not. Pages are now dropped in place, and the cache file is compacted.
A site node erases its whole cache.

After a real restore, a group's session file keeps its own seals and writes no directory. If a seal's shard is gone, the file is refused with its edits kept.

The tester also found that a restore or take-over can lose a shard, whose number the next area then gets. A session's unsaved objects were saved there, for another group to read.
Shard numbers are dense, so they cannot leap. Each area now notes when its shards were opened, and an edit that is older by a leap of commit numbers gives its objects new ids.

## Site nodes

A workstation trusts what a site node shows, and a subcontractor holds its own site node's key. So the gateway lists to each session only the site nodes of its group. The group is in the certificate too: a restore forgets sites, and adding one again must not widen it.

## One lost certificate

A revocation names a hash of the public key, so it outlasts renewals, and travels through backups, rehearsals and site nodes as any revoked name does.
"All certificates issued so far" would have needed no list of keys, but rests on start dates, which authorities backdate.

## Open

- Roots have no area, so a group has no design alternatives and cannot import.
- A group's locks and claims outlast a withdrawal.
- Groups are not in the simulation's random runs.
- The cost for unrestricted clients was not timed by itself.
