# A revert brought back a value that had been undone

**Found by** an independent model tester. Its checker replayed the commits in force after each of about 1,900 random undos and 500 reverts on a real node, and one history showed this.

**How it showed.** A script changed a bore from 50 to 999. Ann saved the pipe unchanged, and then undid the script's commit. The script later changed another field. `revert --apply` stored 999 again, and reported success. Release 0.7.0 left 50, and so did the same steps without Ann's save.

**Cause.** Two rules disagreed. For a revert, a write that changes nothing [sets every field](a-revert-undid-an-equal-change.md). For an undo it is not in the way, since it has no undo of its own. So the revert replayed the save with the value that the undo had taken back.

**Fix.** In `ObjectCourse`, such a write stands for what the commits out of force left after it, up to the field's next change in force. The same goes for plain bytes.

| option | why not |
|---|---|
| Leave the write out of the replay | `--keep-conflicts` must keep the value that it confirmed |
| Skip a field whose value came from a commit out of force | After `--keep-conflicts` that commit is out of force and its value stays, so a second revert would remove it |

These were judged by reasoning.

**Tests.** `RevertTest.anUnchangedSaveBringsNoUndoneValueBack`, and `aValueThatAnUnchangedSaveKeptStaysInASecondRevert` for the second row.
