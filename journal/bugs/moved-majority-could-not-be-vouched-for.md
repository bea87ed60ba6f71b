# A moved majority could not be vouched for

**Found by** an independent model tester.

**How it showed.** Two nodes of three came back at new addresses. `vouch` called them no running members, and `move-nodes` waited for a vouch.

**Cause.** `vouch` looked only at logged addresses, which only a quorum can change. The test of this case vouched through the library.

**Fix.** It also finds members by their identity at the addresses that it was given, and then says to run `move-nodes`.

**Cost and limits.** None.

**Test.** `MoveNodesTest.allNodesMoveAndOneThatWasDownFollows`.
