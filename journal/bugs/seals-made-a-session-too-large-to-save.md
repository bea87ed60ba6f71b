# Seals made a session too large to save

**Found by** an independent model tester, before release. A session in a file accepted 4,100 edits with 98,400 writes, and its save threw `LimitExceededException`. 0.5.0 saves it.

**Cause.** [Each edit's seal](a-saved-copy-barred-later-edits.md) is a read and a write of the save, and nothing counted those, or the receipt.

**Fix.** `FileKeeper` refuses an edit or a redo that leaves no room for them. An edit shares the last seal if only its own would not fit, so that a full session can still resolve a clash.
Counting them in `SaveSize.add` was turned down: that also runs when a file is opened, and would refuse a file that 0.5.0 had filled.

**Cost.** A session in a file holds up to about 4,100 fewer writes than one in memory, so the tester's last edits are now refused.

**Left.** By reading, a file that is reopened when exactly full has no room for a resolution's seal. An edit must be discarded first.

**Tests.** `theEditsThatReturnedBeforeOneWasTooManyCanBeResolvedAndSaved` and `aRedoThatLeavesNoRoomForTheSealsIsRefused`, in `SessionFileTest`.

[One seal for a save](seals-are-objects.md) has since ended that cost.
