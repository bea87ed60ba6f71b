# A column of a query followed a planted reference

**Found by** an independent model tester. A group stored a frigate's id in its own pipe. The firm's `query ferry --select material/name` then listed the frigate's values, in a sheet meant for that group.

**Cause.** [The fix for exports and queries](export-followed-a-planted-reference.md) guarded the way to the table and its entries. A column follows references by code of its own, which we missed, although the manual promised it.

**Fix.** Both now go through `Column.follow`, at every step of a path. `update` compares such columns by the same call. We looked at each other use of a reference's target in the commands, and those only print or rewrite it.

**Cost.** The firm's own reference from an area to a private object is refused too, since nothing tells it from a planted one. The column without a slash gives the id.

**Test.** `AreaPlacementTest.aColumnLeadsOutOfAnAreaOnlyToWhatEveryoneMayRead`.
