# A new candidate made a query unavailable offline

**Found by** a model review of the fix for [queries that read their own defaults](a-query-missed-its-own-default.md). Release 0.5.0 answered, though it could miss members.

**How it showed.** A laptop ran a query whose default or number type its index lacks. A colleague added a member. Offline, the query threw `UnavailableException`.

**Cause.** Such a query reads members to decide. The offline picture followed the index's nodes, but not the members that their entries name.

**Fix.** The scan tells the cache which nodes it read (`CandidateNodes`). When such a leaf changes, the picture needs the members of both its versions, if they have at most 8 KiB. The nodes that a split makes inherit the mark, and the cache file keeps it.

**Turned down on paper.**
- Marking the tree. A node that 0.5.0 wrote does not name its root.
- Fetching only the members that came or went. A box can move into the result within one leaf.
- Following every table's leaves, which would cost all programs what few need.

**Wrong guess.** The test had no cache file, and so no picture: it failed with the fix too. Only a cache file promises offline reads, so the test now has one, and fails that way without the fix.

**What failed.** The first version took members of any size for nodes, at a guess of 1 KiB each. Beside 40 members of 1 MiB that the query never read, a cache of 16 MiB still had no answer after 30 s.
A version does not tell its size, so a member is now asked for in the way that brings only small values, and is wanted only once it has come. Its page is the first to be evicted.

**Large candidates,** since 0.7.0. A member that no changed leaf had before is fetched by itself, while the largest possible value would fit the free room. The picture waits for each, so it takes eight at most.
Since 0.8.0 the next pictures take the rest, eight a second at best. Before, they were never fetched. A client may so fill its free room with members that the query does not read.

**Still open.** The query is unavailable until they have come, and the cache file does not keep the list of those that are due. It is also unavailable without a cache file, or if a candidate does not fit the free room. A leaf that changes between a view's start and the first such query of it is followed only from its next change. None of these gives a wrong answer.

**Cost.** A client with a cache file that runs such a query fetches up to 64 small members for each changed leaf that it read, and keeps them current. `addIndex` with the query's declaration avoids that. Speed was not measured.

**Tests.** `QueryCandidatesTest`, from `aNewCandidateLeavesTheQueryReadableOffline` to `aQueryThatEntriesDecideFetchesNoMembers`. The one for many large new candidates read offline straight after a commit, which waits for only eight. It now waits for the answer, and fails so without the fix.
