# A group cannot save its edit of a lost area that is back

**Open.** Found by [the simulation of areas](../measurements/areas-in-the-simulation.md), in two ways. Nothing is lost or leaked, and the file saves once that edit is discarded.

**How it showed.** A take-over lost an area in which a group had an unsaved change. Another area got its shard's number. The operator created and granted the lost one again.

1. If the group may not read the other area, each opening ends in "The group yard may not read the objects ...", and none of the file's edits can be saved.
2. If the file was carried over before the area came back, the save is denied with the advice to discard the edit. For an edit that creates an object, opening the file again may be enough.

**Cause.** `Rebase` compares each object that an edit read with the present one, and the lost ids now lie in a hidden area. The earlier test of this case grants the group that area too.
`SavedAreas` asks for the right to the old id, and not to the area that it is meant for. By its code, `FileBinding.idsStand` repeats a carry-over only for created objects, and not for changed ones.

**Tried.** [The attempt](a-hidden-area-shut-a-groups-file.diff) takes a moved id that the group may not read for absent, and has the save ask for a reopening. The two seeds passed, though their schedules had shifted. Both tests on real nodes still failed: in the first, `ClashFinder` was denied an id in turn, and the second kept an `Unverified` clash after its reopening. Neither was traced for lack of time, so it was not landed.

**Test.** `GroupSessionsTest.editOfALostAreaIsSavedThoughAHiddenAreaHasItsShard` is expected to fail. The simulation lets a group discard such edits: delete that condition in `AreaMember.mustKeepEdits` with the fix.
