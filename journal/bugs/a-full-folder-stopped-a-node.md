# A full folder stopped a node

**Found by** model reviews of the store. It was shown on a wrapped file system that refuses, and not on a real one.

**How it showed.** Where deleting a file needs room, as on a copy-on-write file system, a full disk stopped the node. And a folder's sync that failed for lack of room was simply repeated, though a second sync may succeed without storing what the first could not.

**Fix.** A table, history file or log segment that cannot be deleted is kept and counted until it can. After a failed sync, the store's record is written and renamed anew.

**Cost.** That retry needs room for the record. A start that cannot delete its leftovers was [fixed later](leftovers-kept-a-full-node-from-starting.md).

**Test.** `FullFolderTest`, for tables and the record.

## A lead that did not show

The JVM may deliver the error for a fault in a mapping after `MappedReader` has left its `try`. We cut a mapped table short 100 times among 300,000 reads, and no error escaped. Once the code was compiled, the faulty copy returned without an error, and left the buffer as it was. So it is the checksum, which covers a block's place too, that guards those reads. An error that did escape would stop the node.
