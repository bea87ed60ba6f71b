# Offline edits went by stale areas

**Found by** an independent model tester.

**How it showed.** If an area was created while a session file was open, later offline edits put its objects outside. If a right was granted then, the first offline creation erased that area from the cache.

**Cause.** The areas beside the cache file were written only with new spare ids. They were then read back as if the cluster had told them, which erases what they do not allow.

**Fix.** The cache file writes them before each save of pages. What it reads back only places objects, and neither erases nor denies anything.
My first plan was to load them as the client's rights. A watch that began before the first connection would then have been denied by last week's grants.

**Cost.** None.

**Tests.** `AreaPlacementTest.offlineEditKnowsAnAreaThatCameWhileItsSessionWasOpen` and `offlineEditErasesNothingThatWasGrantedWhileItsSessionWasOpen`.
