# A group gets only its own roots

This holds. It is the third design: the first was built and undone, and the second stayed on paper. Both are below.

## The problem

Roots hash into 64 buckets on one page, which every client read whole. So a group saw the names of all ships. Sending it less under the same ids gives one version two values, and that lost data.

## The design

**What a group is sent has ids of its own.** Page 1 of every shard but the first was unused. In an area's first shard it is now that area's page of roots: the same 64 buckets with the same version numbers, but only the roots that lead into the area, and the library's four fixed ones.

No replica stores it. The gateway turns a request for it into one for the stored page, and turns the answer back (`AreaRoots`). So tracking, validation, reservations and the history work on stored buckets as before, and stored data, undo, export and backup are unchanged.

A value depends on its id and version alone, and not on who asks. Everything else follows from that, with no rule of its own:

| case | what happens |
|---|---|
| A withdrawal | The page lies in the area, so caches, cache files and site nodes erase it with the rest |
| A grant | There is one more page to read. No cached one is outdated, and nothing is stored again, so any release's `area grant` will do |
| A writer with a group's cache file | It looks only at the stored page, which the file lacks. It checks the area's page like any other, so gateways serve that to all clients |
| Site nodes, recent and offline views, watches | It is a page like any other |
| A lost list of areas beside the cache file | Roots are unavailable offline, and never wrong |

A lookup tries the areas' pages in turn. `AreaRootsLoader` fetches a newly granted one at once, so that lookups still work offline. An editing session keeps naming a root's leaf by its stored bucket, so session files are unchanged.

**A name outside the group's list is denied,** whether or not it exists. A denial must not read as absence, and telling the two apart would let a group try names.
A body that was denied, or listed the roots, on rights that turn out stale runs again. That also mends a `get` in a newly granted area by a client that had been disconnected.

**It begins with cluster version 0.8,** so at once in a new cluster, and at `upgrade finish` in an older one. A group's programs and site nodes of 0.7.0 are then turned away, with an error that says to upgrade. It is the group that chooses its library, so nothing less closes the leak. The firm's programs of 0.7.0 go on.

## Options, all on paper

| option | why not |
|---|---|
| One derived page for each group, numbered by a hash of its rights | A lookup reads one page. But no range of ids is free for a hash, and each grant would outdate the page |
| A derived page for each shard | A large ship has many, and each new shard would break lookups offline |
| Send the buckets' versions without values, and the values by a new request | The answers need a place of their own in the cache, the cache file, the offline picture and site nodes |
| Encrypt each entry with its area's key | A group would keep the key after a withdrawal |
| Store buckets in each area | Writers of 0.7.0 would not keep them |

## What it costs, and leaves

- A group's lookup reads one bucket for each of its areas, at most. Each of its sessions begins with one fetch, unless the pages are cached. Other clients pay one comparison for each page that they fetch. None of that was timed.
- At `upgrade finish` a group's site node erases its cache, since it holds the stored page.
- A group still sees when one of the 64 buckets changes, and whether it is large.
- A root that is set to an id in a shard that does not exist yet joins its area's page only in the bucket's next version, for clients that had cached it. Until then they are denied it.

A cluster of three nodes of 0.7.0 was upgraded under running programs. The group's new library and the firm's old one had no error, and their followed queries went on. The group's old library got the refusal. A writer of 0.7.0 then set 100 roots with the group's cache file: all 601 were there, and the group saw its 101.

An independent model tester then found two faults. I had taken the list of areas beside the cache file for unreleased, and changed its form, so a laptop of 0.7.0 that started offline with 0.8.0 could create nothing. It has the old form again, with one more byte for a group that has its own roots (`AreasFileTest`).
And a followed query over `roots()` missed a grant, which changes no object. It now runs again when the client's pages of roots change (`GroupRootsTest.followedListOfRootsGainsThoseOfAGrantedArea`), unless it is so large that it polls.

A second one found two more:

- **A lookup passes other areas' pages, which are then in the read set.** Withdrawing one of those areas failed the transaction, as `upgrade finish` did one that had read the stored page. All pages of roots have the same versions, so gateways now validate a read of any, and a client checks a withdrawn one on a page that it still has (`withdrawalOfAnAreaThatALookupPassedFailsNoTransaction`). My first fix missed the attempt that repeats a body's reads for its indexes, and the refresh before a rerun, which found the page still cached for a followed query. A transaction that is open through such a change loses its check by name: any change to that bucket is then a conflict. That bug is open (`transactionThatIsOpenThroughAWithdrawalConflictsOnlyOverItsOwnRoot`, expected to fail). A fix would look its names up again on the pages that it has now, which I have not tried.
- **Many areas took a round trip for each bucket of each,** 12,800 for 200 areas and 100,000 roots, since every area's query was charged the stored bytes. Like queries now share one stored read, which is decoded once, and a lookup fetches its bucket of all areas together (`manyAreasPagesCostTheStoredBucketsBytesOnce`).

## The first design, which was undone

It is kept as [a diff](a-group-gets-its-own-roots.diff). An independent model tester broke it in two ways, each worse than the leak:

- **Lost roots.** A cache file that a group had filled was used with a writer's credentials. The cut buckets had current versions, so that writer's `setRoot` deleted the other roots of its bucket, 11 of 500, with no error. Emptying the cache when the group changes mended that, but not for clients of 0.7.0, or for a cache file that had lost the file beside it.
- **Missing roots.** After a grant by 0.7.0's command, or an interrupted one, a group was told that a granted root was absent or denied.

Both come from one version with two values. A next try should give each area buckets of its own, in its own shards, so that nothing is cut. That is a new stored format.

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

## The second, on paper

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
