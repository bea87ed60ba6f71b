# A reader unpinned a backup in parts

**Found by** an independent model tester.

**How it showed.** A reader ran `backup begin` during an admin's backup, and a late part found its commit gone.

**Cause.** Backups pin under one well-known holder, and any role could pin.

**Fix.** Only an admin pins for that holder, and no heartbeat does. Tying each holder to its first name was not built: two admins must share this one, and the others are random numbers that only admins are shown. It costs nothing.

**Test.** `PromotionGapsTest.onlyAnAdminMovesThePinOfABackupInParts`.
