# A read of an index's version could not be kept

**Found by** a model, during the work on taken ids. An edit read the version of an index that a colleague then changed. `keepMine` refused, and spoke of a deletion.

**Cause.** `Resolver` took every clash over a node for the session's deletion of the index.

**Fix.** It refuses only if the session has written the node, or if a merge would change it.

**Test.** `IndexVersionClashTest`.
