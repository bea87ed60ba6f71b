# An offline query lost its index

**Found by:** An independent model tester. Queries that had run online threw `UnavailableException` offline, after a colleague had deleted members outside their boxes, or had replaced their index by a unique one.

**Cause:** The offline picture follows the ranges of keys of the leaves that were read. But a search for a box skipped only on meeting an entry, so without that entry it ran on into the next leaf. And the picture never looked at a table's definition.

**Fix:** A search also skips at the end of each leaf, so the leaves that it reads depend on their ranges alone. When a definition loses an index of which a tree was in use, the picture fetches that tree of each other index on the same fields (`TableStripe`).

**Cost:** It fetches the whole tree, since it compares no keys: one 131st of an index by value, or all of one by reference or box. That is bounded by an eighth of the cache, like other added nodes. Which trees were in use is not in the cache file, so a client that ends between learning of the drop and fetching them may have to run the query online again.

**Tests:** `TableMembersTest.aBoxStaysReadableOfflineWhenMembersOutsideItAreDeleted` and `aQueryStaysReadableOfflineWhenItsIndexIsReplaced`, which failed without the fix.
