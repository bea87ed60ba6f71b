# The commit log ran out of ids

A commit's record is kept as an object of one more shard, with the commit's number as its place in that shard. A shard has 2⁴⁰ ids, which is 318 days at 40,000 commits a second, and
a restore may skip up to half of them. This was found by reading. Past that number a record's id belonged to a shard that does not exist, so checkpoints left it out of the history's files.

Wrapping the ids around would have broken their order within a file. But no shard lies above this one, so it now has all higher ids, and the three places that turn an id into a shard or a shard into its last id know that.
No stored id changes. `HighCommitNumbersTest` crosses 2⁴⁰ and 2⁵². Fetching such records from a peer was tried in [a review](../measurements/store-review.md).
