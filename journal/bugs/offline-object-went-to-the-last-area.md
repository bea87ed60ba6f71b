# An offline object went to the area that was open last

**Found by** an independent model tester.

**How it showed.** A laptop was last online `withArea("ferry")`. Offline `withArea("navy")`, an edit added a part, which the ferry's subcontractor could read after the save.

**Cause.** A cache file had one range of spare ids, and their area was compared only with a neighbour's.

**Fix.** The area is chosen first, by the same rules as online, and the id comes from that area's own stock. A redo's kept id passes the same check: before, a redo that had turned to another ship kept its object in the first. See [the decision](../decisions/an-edit-names-its-areas.md).

**Cost.** One small file for each area.

**Tests.** `AreaPlacementTest.offlineObjectGoesToTheNamedAreaWhicheverWasOpenLast` and `redoKeepsNoIdOfAnotherArea`.
