# Leftovers kept a full node from starting

**Found by** a model review, as the rest of [an earlier bug](a-full-folder-stopped-a-node.md).

**How it showed.** Where deleting a file needs room, as on a copy-on-write file system, a start failed at the first table, manifest, image or log segment that a crash had left.

**Fix.** Such a table is counted and deleted later, and its number is not used again. A segment becomes a spare. A manifest or image waits for the next start.

**Test.** `FullFolderTest.aStoreOpensThoughItsLeftoversCannotBeDeleted` failed before, on a wrapped file system. The log's segments have no test, and no real copy-on-write file system was tried.
