# The byte layer undid an addition twice

**Found by** an independent model tester. A program with only `keelson-client` undid an addition of 70 to 1,000. A second undo of that commit left 930.

**Cause.** Only the typed layer recognised sums. Without it the undo put the bytes back, and left no note in the sum.

**Fix.** `IndexNodes.isOfSum` recognises sums and their parts by their first bytes, as it does nodes. Without the typed layer an addition is refused, with the advice to use `keelson undo`.
A sum's creation or deletion is still undone by bytes. A second codec for sums in the client would make additions work too, and was turned down as the same format written twice.

**Cost.** That refusal.

**Test.** `ByteLayerUndoTest` loads a client without the typed layer.
