# A session took edits that it could never save

Found by the project's own earlier testing, and listed as a known issue. Members with large index entries outgrew a transaction only at the save.

**Cause.** Each member was taken to add 512 bytes to its indexes.

**Fix.** An edit records the entries that its upkeep would add, and counts them if they are more. Offline that needs the table's definition in the cache.

**Cost.** A key that is changed again and again counts each time. An index that a colleague adds later, or a raw blind write, is still not counted: the save then refuses, and keeps the edits.

**Test.** `SessionSizeTest.membersWithLargeEntriesAreRefusedBeforeTheSaveWouldBe`.
