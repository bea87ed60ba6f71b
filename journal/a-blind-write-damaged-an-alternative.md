# A write by id damaged an alternative

**Found by** a model review of the code. A program deleted or overwrote a large piece of an alternative that it had not read, and was not refused.

**Cause.** The guard looks at the value that a write replaces, and a write fetches no value of over 8 KiB.

**Fix.** Large pieces and heads lie alone in the last slot of a page, where no application's object does as a rule. A write fetches the value only there.
Looking up all alternatives at each large write was turned down: it would fetch their heads, and fail while any of their shards is down.

**Cost.** A page of ids and one more fetch for each large piece.

**Left.** Large pieces that 0.5.0 stored stay unguarded until the alternative is rewritten. An edit that is made offline is not checked.

**Test.** `BookkeepingTest.aLargePieceIsGuardedThoughItsWriterHasNotFetchedIt`.
