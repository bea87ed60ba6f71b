# A redo went by a catalogue reference

Found by an independent model tester, in [the previous fix](a-redo-went-by-a-serial-number.md). An edit made a fixed hanger at frame 10 and a sliding one at 20. Each stored its frame, and referred to its kind.
A colleague shifted the start, so the redo made 20 and 30. The later edit for frame 20 was saved on frame 30.

**Cause.** A rule let all other fields change if each object referred to an older one of its own, as a support does to its pipe. It took any reference that differed for what the object stands for.

**Fix.** The rule is deleted from `Counterparts`. A reference counts like any other field.

**Considered, and not built.**
- Refusing only where an object now has the other fields that another had. A shift to 30 and 40 passes that test, and moves the edit to frame 40.
- Letting an object change only if the one that it refers to has changed. Frames that follow from each kind's spacing pass that.

**Cost.** A support loses its id if a field changes in which it differs from the edit's other supports, though its pipe is the same. If a later edit holds that id, the redo is refused and the session stays as it was. 0.5.0 redid it.
So the test that expected the id to stay, for frames that go from 10 and 20 to 20 and 30, now expects the refusal, and that an unchanged support keeps its id.

**Test.** `RedoIdsTest.aHangerIsKnownByItsFrameThoughTheKindsDiffer`.
