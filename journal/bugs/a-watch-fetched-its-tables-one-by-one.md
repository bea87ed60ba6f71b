# A watch fetched its tables' definitions one by one

**Found by** an independent model tester of [the definitions that come with changes](a-change-was-unchecked-in-an-outage.md), before their release.

**How it showed.** A commit changed watched members of 200 tables. The watch made 99 and 188 requests in two runs before it told of that, and none in 0.7.0.

**Cause.** It read each uncached definition by itself.

**Fix.** It prefetches those of a batch together.

**Test.** `MemberCheckCostsTest.aWatchFetchesTheDefinitionsOfManyTablesTogether`.
