# A query over a written member's keys was quadratic

Found by an independent model tester. A range over 8,000 keys of a member that the transaction had written took tens of seconds.

**Cause.** The member's keys were worked out anew for each entry.

**Fix.** A query keeps them.

**Cost.** Heap for those keys while the query lasts.

**Test.** `SessionQueryTest.aQueryReadsAWrittenMemberOnceHoweverManyKeysItHas`.
