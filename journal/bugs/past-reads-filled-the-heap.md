# Reading the past filled a client's heap

Parts of K75 and K76. Found by an independent model tester. No data was lost.

**How it showed.** One `get` in `asOf` fetched 60 meshes. Undoing a deletion of 900 MB ran out of heap.

**Cause.** A view guessed the size of the next large values from the last, and an undo asked for all earlier values at once.

**Fix.** A view trusts its guess for only as many values as have borne it out. An undo asks for no more at once than the cache could hold if each had 16 MiB, and is refused once no transaction could write them.

**Left open.** Dozens of small values followed by dozens of huge ones still defeat the guess. Assuming the worst in views too cost a round trip for every two values. The servers should bound an answer by bytes.
A deletion of over 64 MiB [still cannot be undone](undo-of-a-large-deletion.md). Undoing it in parts would not be atomic, and one commit would need a write that names an old version for the replicas to copy.

**Tests.** `LargePastTest` and `HistoryTest.anUndoThatNoTransactionCanHoldIsRefusedBeforeAllIsFetched`.

**Cost.** With a small cache, `undo` and `changes` fetch earlier values of over 4 KiB two at a time.
