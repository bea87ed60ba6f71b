# A take-over forgot whom to keep out

**Fixed.** Found by reading, as what [an earlier fix](a-restore-or-take-over-revived-a-right.md) had left.

**How it showed.** `take-over` announced the folder's revocations and withdrawals to the mirrors, and repeated them once the site served. A mirror that restarted between the two let those clients in, and so did one that joined late. If the command was killed, that lasted until it was run again.

**Cause.** The announcement was in each node's memory.

**The fix.** The order to take over carries them. The node that ends the log writes what its ledger lacks as an entry, in the same record as the new voters (`MissedWithdrawals`). The first leader commits that before it answers anybody. The announcement, its request and the gateways' list are deleted.

| option | why not |
|---|---|
| Store the announcement on each node | A new record on disk, and a node that was away still lacks it |
| The first leader logs what it was told | It may not be the node that was told, or may have restarted |

**A wrong guess,** in the earlier entry: that the notes would have to be stored with the promise, and pass through the election. The log does both.

**The price.** Two fields in the order. A cluster that is not yet at version 0.8 is not sent them, and has only the command's repetition, as before.

**Test.** `LastingWithdrawalsTest.whatATakeOverWasTold...`, which replaces the test of the announcement.
