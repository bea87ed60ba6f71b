# Versions that nobody needed pushed out an offline view's (K96)

**Found by** an independent model tester.

**How it showed.** A report's offline view needed 8 KB of replaced versions. Short reads beside a changing object filled the eighth of the cache that holds those, and the report failed.

**Cause.** Replaced versions went oldest first, and those of ended views stayed as long as any older one did.

**Fix.** They go by who needs them: nobody, an open view that can fetch them again, the cache's picture, and last an offline view.

**Test.** `WholeCacheTest.versionsThatNobodyNeedsDoNotPushOutThoseOfAnOfflineView`.

**Cost.** A pass over the replaced versions when they fill their share, or have doubled.
