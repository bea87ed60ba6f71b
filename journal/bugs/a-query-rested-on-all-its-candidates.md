# A query rested on all its candidates

**Found by** an independent model tester, as a regression from [queries that read their own defaults](a-query-missed-its-own-default.md).

**How it showed.** On a table of 0.5.0, an edit looked for a key that is its field's default. Any new member then made it clash. And `follow` was refused once the query read over 100,000 objects.

**Cause.** The index has no entries for absent fields, so the query reads the whole table. The edit rested on all of that, and the follower watched it.

**Fix for edits.** The edit also stores the query, a digest of what the body took from it, and which scans and members only that query read (`QueryResult`).
If one of those has changed, `UnchangedQueries` runs the query again in the save's transaction. An equal digest means no clash.
The reads are still recorded. So 0.5.0, which passes over the result, clashes needlessly but misses nothing.

**Fix for followers.** Such a query that reads over 2,000 objects polls their versions (`VersionPoller`), and takes none of the client's watches.

**What failed.** With the needless first clash gone, `QueryCandidatesTest` needed two rounds of `keepMine`, since a clash accepted the member only as of its entry's change. The clash now names the member's last change.

**Turned down.** Recording only the result, as the entries of a virtual index, which 0.5.0 could not check. Polling only once a watch is refused, which would leave the client no room for others.

**Cost.** No format changes: the result is stored as the look-up of a key that no entry has. A save may run such a query once more. A polled follower has a thread, and is told 0.1 to 5 s late, by the size of the table. Speed was not measured.

**Two cases came later.** The digest did not fit the committed result, so the edit still clashed.
- The body had moved a member into or out of the result. The result now lists the members that the body had written before the query, and both digests leave them out.
  Leaving out all that the edit writes would need no list, but would hide a colleague's change to the result when the body writes that member after the query.
- A nested `read` kept no result at all. It now keeps one that counts the members of earlier edits as committed, since that is what it saw. A member that the read also gets for itself still clashes.

**Left.** Once the result has changed, the other changed candidates are listed as clashes too. For offline views, see [new candidates](a-new-candidate-was-missing-offline.md).

**Tests.** `OldTableQueriesTest` and `QueryCandidatesTest`.
