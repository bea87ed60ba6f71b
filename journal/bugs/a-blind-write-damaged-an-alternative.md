# A write by id damaged an alternative

**Found by** a model review of the code. A program deleted or overwrote a large piece of an alternative that it had not read, and was not refused.

**Cause.** The guard looks at the value that a write replaces, and a write fetches no value of over 8 KiB.

**Fix.** Large pieces and heads lie alone in the last slot of a page, where no application's object does as a rule. A write fetches the value only there.
Looking up all alternatives at each large write was turned down: it would fetch their heads, and fail while any of their shards is down.

**Cost.** A page of ids and one more fetch for each large piece.

**Second fix.** That left the large pieces of 0.5.0, which lie in any slot, and offline edits. In a database that has ever had an alternative, a write now fetches any large value that it replaces, as it already does where there are tables.
Neither that nor the look at the root is a read, so `overwrite` stays blind. A save checks its edits' writes again, and names the edit to discard.

**Its cost.** Such a database sends each unread large value to the client that replaces or deletes it. That was not timed. Clients of 0.5.0 still check nothing.

**Tests.** `UnguardedPiecesTest`, which moves a piece and does not run 0.5.0, and `BookkeepingTest.aLargePieceIsGuardedThoughItsWriterHasNotFetchedIt`.
