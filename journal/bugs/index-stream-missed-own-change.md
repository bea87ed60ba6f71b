# An index stream missed its transaction's change (K9)

**Found by** the project's own notes.

**How it showed.** A stream gave a key that its transaction had removed, and missed one that it had added.

**Cause.** `TreeScan` kept the leaf that it was in.

**Fix.** After any change to a node, the scan descends again from the last key that it gave.

**Test.** `IndexTest.aStreamSeesWhatItsTransactionChangesJustAheadOfIt`.

**Cost.** One descent for each change during a stream. A loop that adds a key ahead of each one that it meets no longer ends.
