# A group saw the names of other ships, and open views kept withdrawn data

**Found by** an independent model tester. The manual had listed the names as visible.

**How it showed.** A group's `roots` and `baseline list` printed "PRIVATE-frigate" and "PRIVATE offer to the navy". A snapshot or `asOf` view that was open at a withdrawal went on returning the pages that it held.

**Cause.** Roots hash into 64 objects that every client reads whole. Baselines had no rule. A withdrawal cleared the cache, and views keep pages of their own.

**Fix for roots.** A group may no longer read the stored buckets. It reads [a page of roots for each area](../decisions/a-group-gets-its-own-roots.md), which gateways derive from them. An earlier fix that cut the buckets themselves lost data, and was undone.

**Fix of the rest.** Views check the present rights at each read. A group knows only the baselines whose names begin with one of its areas and a slash, and gets those without their authors. From cluster version 0.8 it is denied any other name, whether or not that exists.

At first a group could ask for any baseline by name, and so confirm a guess. Nothing stored says whom a baseline concerns, so a name that the firm has told and one that is guessed look alike. Going by the commit that it names would share an offer that happens to follow a group's commit. A bound on wrong guesses leaves the first ones, and a field for the area would be new in the ledger, the backups and three APIs.

**Cost.** One more volatile read when a view locates an object; not timed. A group's program that names a baseline needs its commit number, or a second baseline with such a name.

**Tests.** `AreasTest.groupListsNoBaselines`, `groupKnowsOnlyBaselinesThatAreNamedAfterItsAreas` and `openViewsLoseAWithdrawnArea`. For roots, `groupIsSentNoRootsOfOtherShips`, which was expected to fail, `GroupRootsTest`, and four tests in `AreaGuardsTest` from `storedRootsAndThoseOfOtherAreasAreNeverSent` on.
