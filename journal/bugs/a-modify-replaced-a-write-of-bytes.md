# A modify replaced its own transaction's write of bytes

**Found by** an independent model tester, as a lead. If the function of a `modify` wrote the same object through `raw()`, the result replaced that silently, where a typed write is refused.

**Cause.** Each typed write had to cross the object off a list, and a write of bytes knew of no list.

**Fix.** `modify` compares the stored value with the one that it began from. The list is deleted.

**Test.** `SharedTransactionTest.aModifyDoesNotReplaceWhatItsTransactionWroteMeanwhile`.
