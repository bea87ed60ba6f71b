# A snapshot or an open transaction left the cache without a whole view

**Found by** a model, by reading the code.

**How it showed.** A colleague changed cached meshes and created an object. A snapshot or a `begin` read that object, and the link was cut. Offline, the meshes were unavailable, though a `read` in its place left them all.

**Cause.** An object that is newer than the offline picture ends that picture. `read` and the commits then hurry the next one and wait for it. These two views had no such step, so the gap lasted until the background's next turn.

**Fix.** They take that step after each fetch, and when they are closed.

**Tests.** `WholeCacheTest.aCutJustAfterALongViewHasFetchedLeavesAWholeViewThatHasIt` and the one after it.

**Cost.** Only with a cache file: a fetch that ends the picture takes a few round trips more, up to a second.
