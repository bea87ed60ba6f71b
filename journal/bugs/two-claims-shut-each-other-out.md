# Two claims shut each other out

**Found by** an independent model tester, before release. One client claimed a table's member and another the table. Both claims were granted, and then neither could write the member. In 0.5.0 the member's holder can.

**Cause.** [The fix for sums](a-claimed-sum-still-changed.md) also made a table's id cover its members, but only at commit. Taking a claim or a lock compares plain ids.

**Fix.** That part is undone. As in 0.5.0, members are ordinary objects, and are held by their own ids. A check in the client would race with the other claim, and the sequencer does not know an object's table.

**Cost.** A claim or a lock on a table keeps nobody from adding, changing or deleting members.

**Test.** `HiddenPartsTest.aClaimOrALockOnATableLeavesAMemberToItsOwnHolder`, which replaces the test of the undone part.
