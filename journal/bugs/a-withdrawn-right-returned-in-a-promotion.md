# A withdrawn right returned in a promotion

**Fixed. Found by** an independent model tester, who read [an earlier fix](a-grant-from-before-the-upgrade-went-missing.md) and then tried it on real nodes of both releases.

**How it showed.** A group read a ship again after `promote`, in three ways:

1. A backup from before the original's upgrade was restored, and a right was withdrawn in that rehearsal. `promote`, run with the original's folder and credentials, said that it "had been granted again". Nobody had done that.
2. A standby at version 0.7 was backed up. The original then withdrew a right, and noted it. The restore of that backup ignored the note.
3. As in the first, but the original really had withdrawn and granted the right, before the rehearsal withdrew it. Only a test showed this one, which is older than that fix.

**Cause.** The earlier fix made up serials for grants that had none. A serial says that a grant is no *older* than it, but these were upper bounds.
So the upgrade made a standing grant look newer than the backup. And a standby's commit numbers have leapt, so its backup numbered grants above all of the original's notes.
Besides, only the rehearsal's own folder notes what was withdrawn there alone, and `promote` gave rights back without having found that folder.

**Fix.** No serial is made up any more, and `promote` gives back no grant that lacks one. It gives back nothing unless it has found the rehearsal's folder.

| option | why not |
|---|---|
| Keep the numbering, except for a rehearsal's backup | It leaves the first way open wherever the rehearsal's withdrawal was not noted |
| Record a rehearsal's own withdrawals in its ledger | It is the whole answer, but changes the ledger, and there was no time to have that tested |

**The price.** The earlier bug is open again, on the safe side. A promotion without the rehearsal's folder may lack a right that was granted again, and says so.

**What is left.** A withdrawal in a rehearsal that no folder notes, of which the command warns, is still undone if the original has granted that right anew since the backup.

**Tests.** In `GrantsBeforeAnUpgradeTest`: `upgradeOfTheOriginalUndoes...`, `noteReachesTheBackupOfAStandby` and `promotionWithoutTheRehearsalsFolder...`. All three failed without the fix.
