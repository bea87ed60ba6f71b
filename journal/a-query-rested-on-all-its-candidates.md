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

**Left.**
- Once the result has changed, the other changed candidates are listed as clashes too. So they are for a query in a nested `read`, or one whose result the same body had changed by rewriting a member.
- Offline, a new member that is not cached makes the query unavailable, if only its value can decide. Release 0.5.0 answered, but missed members. The cache would have to fetch the members of new entries, as it does new nodes. That was not attempted.

**Tests.** `OldTableQueriesTest` and `QueryCandidatesTest`.
