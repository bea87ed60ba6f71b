# Abandoned offline views pushed out the picture

**Found by** an independent model tester.

**How it showed.** A laptop drew from `offline()` now and then while a colleague saved a mesh of 1 MiB. The link went during one more save, and the mesh could not be read offline, though the cache was mostly empty.

**Cause.** An offline view cannot be closed, so its versions stay for ten minutes. They shared an eighth of the cache with the picture's, which went first.

**Fix.** The views and the picture have an eighth each. Swapping their order would have let one large change by a colleague break a running report instead.

The same tester read that a picture with gaps replaced a whole one in the file only every 15 saves, which for a very large cache was 450 s where the guide says 30. That wait is now counted in time. It has no test of its own.

**Test.** `WholeCacheTest.abandonedViewsDoNotPushOutTheVersionsOfThePicture`.

**Cost.** With a cache file, replaced versions can take a quarter of the cache, not an eighth.
