# A save missed a change to a query after `keepMine`

**Found by** an independent model tester, with no fault. It came with [queries that read their own defaults](a-query-missed-its-own-default.md).

**How it showed.** An edit counted members through an index with other rounding or defaults. A colleague added a member outside the result, and the user answered the clash with `keepMine`. The colleague then moved that member into the result. The save stored a count of 0, and the query found 1.

**Cause.** Such a query rests on the entries that it scanned and on the members that it read. Accepting an entry brought in a candidate that nobody had read, and its value could change with no change to the entry. Accepting the loss of an entry did the same, since a member without one may take the default.

**Fix.** A query that values can decide says so (`Scanner.ofCandidates`), and the edit notes that with each tree that it scans. For each accepted entry there, `ClashFinder` compares the member's version with the version of the leaf in the listed clash. A later one is a clash on the member, whose resolution reads it. After a restore no number counts, so it always clashes.

**Rejected.** Reading the member in the resolution would also resolve other edits' clashes on that member. Watching every accepted member would add needless clashes to ordinary queries.

**Cost.** No format changes: the note is a look-up, with an unknown result, of a key that no entry has. Any change to an accepted candidate clashes. A client of 0.5.0 that saves such an alternative does not make the check.

**Left.** A candidate outside the result still clashed, which has [since been fixed](a-query-rested-on-all-its-candidates.md). A new one that is not cached makes the query unavailable offline.

**Test.** `QueryCandidatesTest`. The rule for restores, and boxes of integers beyond 2^53, have none.
