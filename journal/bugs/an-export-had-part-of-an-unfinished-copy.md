# An export had part of an unfinished copy

**Found by** an independent model tester. An export during a `copy` had the leaves of a large new set, and called their members deleted.

**Cause.** Export leaves out the pages in the copy's journal, and a set that splits takes other pages.

**Fix.** It also leaves out the nodes of a set whose root is on those pages.

**Cost.** An export decodes each node of a set once more while a copy is unfinished.

**Test.** `ExportDuringCopyTest`.
