# A late grant left a new object in another ship

**Found by** [the simulation of areas](../measurements/areas-in-the-simulation.md), in 3 of its first 60 seeds.

**How it showed.** A group could read the navy's ship and write the barge. An edit changed a part of the navy's, and created an object near it. The group was then granted the navy's ship, and saved. The new object lay in the barge, where other groups read it. An `update` did the same if the grant came while it ran.

**Cause.** `AreaChoice` passes over the areas that a group may not write. The right was checked only at the commit, by when it could have come.

**Fix.** The choice notes the rights that narrowed it. If the body changes an area that those deny, the client asks for its present rights. With the right, an update runs again and an edit is refused as misplaced. Without it, both are denied at once. An edit that creates nothing is still accepted, and waits for the right.

**Cost.** One round trip before such a denial, in place of the commit's.

**Tests.** `AreaPlacementTest.editOfAReadOnlyAreaCreatesNothingInAnother` and `updateThatIsGrantedAnAreaWhileItRunsCreatesThere`, which failed without the fix.
