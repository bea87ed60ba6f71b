# Two new nodes got one number

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** Two `add-node` ran at once from two copies of the cluster folder. Both succeeded as node 8, and the second moved the first one's address.

**Cause.** Each chose the next free number, and `AddNode` takes a known number for a move. `Admin.addNode` promises that.

**The fix.** `add-node`, `add-mirror` and `replace-node` send `AddNew`, which the leader refuses if the number is at another address. The loser deletes the folder that it made, with its certificate, and says to run it again.
It is a new message, so a cluster has the check once its upgrade is finished.

**Test.** `MembershipTest.twoNodesThatAreAddedAtOnceNeverShareANumber`.
