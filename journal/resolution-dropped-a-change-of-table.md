# A resolution dropped a change of table

**Found by** [the audit](audit-of-0.5.0.md), in a script of the places where tables meet sessions. It was in no release.

**How it showed.** An edit added an object to a table, or removed it, and a colleague changed one of its fields. After `resolve(clash, type, merge)` the save succeeded, and the object was where the colleague had left it. So a query missed a part that had been added and saved.

**Cause.** The merged value always took the colleague's table. No record shows its table, so the merge function could neither see nor prevent that.

**Fix.** The table is merged three ways by itself (`Marks.merged`): the side that changed it wins. If both did and disagree, or the base is no longer known, the resolution is refused.

**Tests.** `TableTest.aResolutionKeepsAChangeOfMembershipByEitherSide` and the next. Both failed first.
