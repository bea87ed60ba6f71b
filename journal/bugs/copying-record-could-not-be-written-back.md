# A record that copies its map could not be written back

**Found by** an independent model tester. [An earlier fix of this release](small-values-pinned-large-objects.md) had caused it.

**How it showed.** One program's record had `Map.copyOf` in its constructor. Once the heap had been short, a value could not be put back in a session or copied to another database, and a paste conflicted on its original.

**Cause.** Each such record counted as holding less than its object, so a write needed stored bytes that the collector had taken.

**Fix.** It needs none, since the order follows the map itself. Only if the accessor hands out yet another copy does the record still keep its bytes, with the limits of an older tool's values.

**Test.** `StoredOrderTest.aRecordWhoseCopiesKeepTheirOrdersNeedsNoStoredBytes`.

**Cost.** A read calls the accessor of each such field once.
