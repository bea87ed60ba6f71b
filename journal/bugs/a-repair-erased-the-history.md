# Repairing a page erased the history (K50)

Found by an independent model tester. The case of a damaged history file came from reading the code while fixing it.

**How it showed.** One flipped byte in each node's store, each in another object, cost the cluster its whole history and an open snapshot.

**Cause.** A repaired block stays in the old store snapshots, where it stopped merges. So a node dropped all its spans after a repair and fetched them again, and three nodes did that at once.
A span with one damaged file was dropped before it was fetched, too.

**Fix.** Nothing is dropped before it is replaced.

- A repair drops nothing. A read of the past that meets the block goes on in the newest store snapshot, which has every object that has not changed since. A merge that meets it leaves that tier alone until the tier changes.
- A span, patch or copy with a damaged file counts as lacking, serves what it can, and goes once its replacement is there.
- An answer to a scan or a fetch ends before damage, so replicas that are damaged in different places make a whole together.

**Not done.** The replaced versions in a damaged block of an old store snapshot are not fetched again. The other replicas serve them, and a new disk gets them from those.

**Tests.** `thePastIsReadAroundAPageThatWasRepairedSince`, `ObjectStoreTest.damageBelowASnapshotStopsNoOtherMerge`, and `aDamagedFileOnEveryNodeCostsNothing` in the simulation.

**Cost.** The waste in the damaged tier's tables stays until its part of the history goes. A damaged span is on disk twice while it is fetched.
