# An edit was given roots that lacked a colleague's

K61, found by an independent model tester, and K10, from the project's journal. The edit's body got a wrong answer. Its save would have clashed.

**Cause.** An unsaved bucket of roots was checked against the committed one only after the body, and not at all if the body had written it.

**Fix.** The bucket is checked before it is shown, by a read of its committed version. That read also keeps the snapshot from moving to where it no longer fits. `Draft.checkRoots` is gone.

**Test.** `EditorTest.anEditIsNeverGivenRootsThatLackAColleagues`.

**Cost.** Setting a root that is stored with a clashing one throws `ConflictException` at once, as the guide says, and not at the save.
