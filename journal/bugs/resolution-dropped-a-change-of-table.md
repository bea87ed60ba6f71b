# A resolution dropped a change of table

**Found by** [the audit](../measurements/audit-of-0.5.0.md), in a script of the places where tables meet sessions. It was in no release.

**How it showed.** An edit added an object to a table, or removed it, and a colleague changed one of its fields. After `resolve(clash, type, merge)` the save succeeded, and the object was where the colleague had left it. So a query missed a part that had been added and saved.

**Cause.** The merged value always took the colleague's table. No record shows its table, so the merge function could neither see nor prevent that.

**Fix.** The table is merged three ways by itself (`Marks.merged`): the side that changed it wins. If both did and disagree, or the base is no longer known, the resolution is refused.

**Tests.** `TableTest.aResolutionKeepsAChangeOfMembershipByEitherSide` and the next. Both failed first.

## The first fix took the wrong base

An independent model review found two more wrong answers, both in `TableEditsTest`, which failed first. A merge's base is the version that the display showed, but an edit takes its table from the version that it replaces, which may be later.
So a colleague's removal between the two passed for the edit's own, and was repeated after the colleague had undone it. And an edit that put the object back seemed to have changed nothing, and was lost.
The table is now merged from the replaced version (`Resolver.replacedValue`). The record is still merged from the shown one.
