# A group used up the firm's room for locks

**Found by** an independent model tester.

**How it showed.** A group locked a million unused pages of its area. The firm could then lock only 1,000 objects, on any ship. Ten members could likewise have used up the room for claims.

**Cause.** One quota served all.

**Fix.** Groups' locks and claims are counted apart from all others, with the same limits. One group may lock 500,000 pages, so it cannot make another a small holder.

The same tester blocked the firm by one claim. A session file of a client `withArea` kept its seals in that area, under ids in a row, so the group claimed the next, and no edit of any ship could be saved. The firm's seals lie outside all areas (`SealChoice`). So a group is not shown the labels of such a save, as for the firm's other clients.

**A wrong first idea.** Refusing locks on pages that were never handed out does not help, since a group can have any number handed out.

**Cost.** At worst the ledger holds twice as many locks and claims. A group's members share 500,000 pages, where each name had 1,200,000.

**Two more bounds were shared,** as reading showed. Two names in a group could fill the room for clients that hold locks, so that nobody else got a first lock. Groups now have that room apart too, and one group half of it.
And 50,000 connections of a group made the ledger forget the firm's clients, whose commits in doubt then resolved as unknown. From cluster version 0.8, while groups have over half of that room, one of theirs is forgotten. A registration may then pass over 25,000 older entries.
`LargeLedgerTest` shows both, from `groupsHoldersTakeNoneOfTheOthersRoom` on.

**Test.** `AreaGuardsTest.groupsLocksTakeNoneOfTheOthersRoom` and `AreasTest.firmsSaveOfAnotherShipChangesNothingThatAGroupCouldClaim`, which failed without the fix.
