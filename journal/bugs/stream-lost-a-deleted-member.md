# A stream lost a member that was deleted later

**Found by:** An independent model tester. An object was added to a table, queried and deleted in one transaction, and the stream omitted it.

**Cause:** The deletion was not noted, since neither the committed value nor the new one belonged to a table.

**Fix:** Once a write of an object concerns a table, all its later writes in that transaction do.

**Cost:** None.

**Test:** `TableMembersTest.aStreamKeepsAMemberThatWasAddedBeforeItAndDeletedAfter`, which failed without the fix.
