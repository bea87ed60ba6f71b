# An index answered through a transaction that had ended

**Found by** an independent model tester.

**How it showed.** A transaction put a key, and its commit failed. Looking the key up through it found the entry that was never committed, and did not throw `IllegalStateException`.

**Cause.** `NodeStore` answered from the nodes that it had written, without asking the view.

**Fix.** It has the view check that it is open. So does a stream that holds a leaf of a transaction which has changed an index.

**Test.** `IndexTest.aTransactionThatHasEndedShowsNoneOfItsEntries`.

**Cost.** One look-up in the transaction's writes for each such node or entry.
