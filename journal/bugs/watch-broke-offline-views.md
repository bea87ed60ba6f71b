# A watch took objects from offline views

**Found by** an independent model tester, in plain use. No release had it.

**How it showed.** A laptop with a cache file watched one small object. A colleague kept changing that and a large mesh. New offline views threw `UnavailableException` for the mesh until the background had fetched it, and for good if the link went then.

**Cause.** So that a listener's redraw has its change, views started at the present as soon as a watched object had changed in the cache. Nothing hurried the values that the present lacked, and the background rests a second between refills.

**Fix.** A watch waits for a picture that has its changes before it calls the listener, as a transaction does for its commit. Views start ahead of the picture only once a listener has been told of more.

**What stays.** If the values take over a second, the listener is called without them. See [cut-off-before-changes-arrive.md](cut-off-before-changes-arrive.md).

**Test.** `WholeCacheTest.aWatchedChangeTakesNoObjectFromOfflineViews`.

**Cost.** Only with a cache file, and while large cached objects change: a listener is called a few round trips later, up to a second, and those objects are fetched for each call instead of once a second.
