# The simulation's check of clocks counted a node that had left

**Found by** the simulation, on one of 1,200 new seeds: a commit was "undated, though most clocks were heard to agree".

**Cause.** The checker was wrong. One node of three had been drained 0.6 s before the leader's clock was set back. Two clocks that disagree date nothing, as promised.
But `Clocks` counted a node for a second after it was last asked, so it saw two right clocks of three.

**Fix.** A node counts no longer once the leader has passed it over. That already held for its answers. The product is unchanged.

**Test.** `ClockExcusesTest.aLeadersClockGoesWrongJustAfterANodeHasLeft` is that seed as a script, and fails without the fix. With one more node, it demands a date and no excuse.
