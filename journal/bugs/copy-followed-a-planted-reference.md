# A copy followed a group's reference to another ship

**Found by** an independent model tester, from a caveat in the manual.

**How it showed.** A group stored the frigate's id in its own ship. The firm's copy of that ship brought the frigate into the area.

**Cause.** A copy took all that was reachable, with the firm's rights.

**Fix.** A copy into an area does not follow a reference from an area to anywhere but that area or its destination. The copy keeps the reference.
A table's entry counts only if the member names that table, and a member that names a table elsewhere stops the copy.
A refusal in place of sharing would have let any group stop the firm's copies.

**Cost.** A copy into an area shares such objects, where it duplicated them. Programs still follow references with their own rights, and [exports did](export-followed-a-planted-reference.md).

**Test.** `AreaPlacementTest.copyIntoAnAreaTakesNothingThatAnAreaRefersToElsewhere`.
