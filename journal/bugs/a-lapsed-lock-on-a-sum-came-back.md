# A lapsed lock on a sum came back after a colleague's change

**Found by** an independent model tester, in the fix that lets a lock cover a whole sum or index.

**How it showed.** A lock on a spread sum lapsed in a fail-over. A colleague added to the sum, and the holder's next renewal restored the lock, so `isHeld` said that nobody had written.

**Cause.** The validator and the ledger had different ideas of what a commit uses. The validator also checked the `wholes` of the request: the sums and indexes whose parts it writes. The ledger, which ends lapsed locks, saw only the logged command, which lacked them.

**Fix.** `wholes` moved from the request for a decision into `Command.Commit`, so both read the same field. The sequencer could have logged the end of those locks itself. That would have given up the rule that [no path through the sequencer can forget to](../decisions/lapsed-locks.md), and deferred commits are such a path.

**Cost.** From cluster version 0.6.0 on, a logged commit also lists these ids, and an empty list if it has none.

**Test.** `LateHoldersTest.anotherClientsAdditionToASpreadSumEndsALapsedLockOnIt`.

The tester's program now passes for sums and indexes. Its fourth case still fails: it expects a lock on a table to cover the members, [which was withdrawn](two-claims-shut-each-other-out.md).
