# `prefetchReachable` followed nothing for a misspelt field (K97)

**Found by** an independent model tester.

**How it showed.** A misspelt name, or the Java name of a `@StoredAs` field, fetched nothing and said nothing. The objects were then missing offline.

**Cause.** The names were only compared with stored bytes.

**Fix.** A name must be that of a field in a record that the root's type leads to. Otherwise the call throws `IllegalArgumentException`, which lists those that are.

**Test.** `PrefetchReachableTest.refusesANameThatNoFieldIsStoredUnder`.

**Cost.** A program can no longer name a field that none of its records declares.
