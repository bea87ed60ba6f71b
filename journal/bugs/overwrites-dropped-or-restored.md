# An overwrite was dropped, or committed into a restored database (K42)

**Found by** an independent model tester. The race with `setRoot` was a lead of the same tester, and was not reproduced.

**How it showed.** In `begin`, two modules overwrote one object, each with its own record, and the first one's fields were lost. A transaction that had only
overwritten an object committed into the restore that had replaced its database, with a reference to an object that the backup lacked.

**Cause.** Overwrites are put off until the commit, and only the last one of each object was kept. A transaction of nothing else is run as a `write`,
which starts afresh after a restore.

**Fix.** An object's overwrites are applied in turn. One is dropped only if the next has the same record, and it neither moves nor removes anything unseen.
The `write` first asks whether the open transaction's database is still the one. `setRoot` and `removeRoot` take the transaction's lock, so that such a
commit cannot overlook them.

**Tests.** `OlderToolTest.overwritesOfOneObjectAreAppliedInTurn` and `RestoreTest.aTransactionOfOverwritesDoesNotCommitIntoARestore`.

**Cost.** One more round trip for the commit of a transaction that only overwrites.
