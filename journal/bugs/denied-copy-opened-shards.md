# A group's denied copies opened shards

**Found by** an independent model tester.

**How it showed.** About every 140 denied calls of `copy` opened a shard, and none is ever removed.

**Cause.** A bulk load announces its bytes when it takes pages, before the write of a root that is denied.

**Fix.** The servers deny a group any allocation that announces bytes, which covers imports and old clients too.

**Cost.** None.

**Test.** `AreaGuardsTest`, with the other denials of allocations.
