# An update committed on a replaced value from a nested read

K32. Found by an independent model tester. It committed wrong data in plain use.

**How it showed.** The body of a `read` inside an update or an edit also used the outer transaction. 6% of increments were lost.

**Cause.** The nested read's objects joined the outer read set when its body ended, as if read at the outer snapshot. A miss had meanwhile moved that snapshot past a change to them.

**Fix.** `Tx.dependOn` takes the number at which the objects were read. If the snapshot is later, the commit first asks whether they changed in between, and an edit records that number.
The nested view ends before its reads are handed over, so a thread that still holds it cannot add one.

**Not taken.** Holding the outer snapshot still during a nested read. `commitNumber` and the escape from a snapshot that is gone both need to move it, so they would have failed, and an edit runs only once.

**Tests.** `NestedCallTest.aNestedReadIsValidatedAlthoughTheUpdateMovesOnMeanwhile` and the three after it.

**Cost.** One more round trip at the commit for each nested read that the update overtook.

A nested read has since become [a view of the run itself](nested-read-saw-another-state.md), which replaced this fix.
