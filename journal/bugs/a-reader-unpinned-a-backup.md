# A reader unpinned a backup in parts

**Found by** an independent model tester.

**How it showed.** A reader ran `backup begin` during an admin's backup, and a late part found its commit gone.

**Cause.** Backups pin under one well-known holder, and any role could pin.

**Fix.** Only an admin pins for that holder, and no heartbeat does. Tying each holder to its first name was not built: two admins must share this one, and the others are random numbers that only admins are shown. It costs nothing.

**Test.** `PromotionGapsTest.onlyAnAdminMovesThePinOfABackupInParts`.

## Two later leads

A reader could still write a part, though the help of 0.5.0 says that parts need an admin. The tool now refuses, which `onlyAnAdminTakesAPartOfABackup` shows. That guards no data, since a reader may read it all.

The pin outlives its backup. That breaks no promise: no machine knows when the last part has ended, a part may be taken again, the pin yields to a full disk, and the help says how to drop it.
