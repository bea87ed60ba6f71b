# A query missed members that read as a `@Fallback`, or as a large double

**Found by** an independent model tester. `all` showed a member whose metal was `UNKNOWN`, and `where` by that found none. The same for a stored double of 1e23 that was read as a `BigDecimal`.

**Cause.** The fallback's name was taken for a key, though it is never stored. A whole double's key has its exact digits, but it was read by its shortest ones.

**Fix.** A query by a fallback is refused. A double from 2^53 on reads as its exact value in a `BigDecimal`, `BigInteger`, `long` and Python's `Decimal`, as it already did in Python's `int`.
Giving keys the shortest digits would have changed stored indexes. Looking under both would have left ranges and unique indexes wrong.

`SpellingTest` expected a `long` to round 2^60 + 256, and so to refuse a write. It checks instead that the value is read exactly and kept.

**Cost.** Such a 1e23 reads as 99999999999999991611392.

**Test.** `TableKeysTest.aFallbackIsNoKey` and `aLargeDoubleIsFoundByTheExactNumberThatItReadsAs`.
