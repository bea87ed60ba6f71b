# A group saw the names of other ships, and open views kept withdrawn data

**Found by** an independent model tester. The manual had listed the names as visible.

**How it showed.** A group's `roots` and `baseline list` printed "PRIVATE-frigate" and "PRIVATE offer to the navy". A snapshot or `asOf` view that was open at a withdrawal went on returning the pages that it held.

**Cause.** Roots hash into 64 objects that every client reads whole. Baselines had no rule. A withdrawal cleared the cache, and views keep pages of their own.

**Fix for roots.** A group may no longer read the stored buckets. It reads [a page of roots for each area](../decisions/a-group-gets-its-own-roots.md), which gateways derive from them. An earlier fix that cut the buckets themselves lost data, and was undone.

**Fix of the rest.** A group's list of baselines is empty, and one that it asks for by name comes without its author. Views check the present rights at each read.

**Cost.** One more volatile read when a view locates an object; not timed. A group can still confirm a baseline's name by guessing it exactly.

**Tests.** `AreasTest.groupListsNoBaselines` and `openViewsLoseAWithdrawnArea`. For roots, `groupIsSentNoRootsOfOtherShips`, which was expected to fail, `GroupRootsTest`, and four tests in `AreaGuardsTest` from `storedRootsAndThoseOfOtherAreasAreNeverSent` on.
