# An offline display showed an edit beside older objects

**Found by** an independent model tester.

**How it showed.** A page fell behind while a colleague pumped from its tank to another. The user's edit read the other tank's present value. `session.offline()` showed both, and a total that never existed.

**Cause.** An offline view keeps the range of commits at which all that it has read was current. What the edits had read was not in that range.

**Fix.** The range starts at the newest version that the edits read, so the display refuses the older page. A cache's picture from before that version is given up.

**Test.** `WholeCacheTest.anOfflineDisplayLaysNoEditOverWhatIsOlderThanItsReads`.

**Cost.** Without a cache file, such a display throws `UnavailableException` for pages that have fallen behind.
