# A baseline got the serial of a lost one

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** A take-over lost a baseline that the last backup listed. The next baseline was left out of every later increment, which listed it all the same.

**Cause.** It got the lost one's serial, so `Backup.isInAllOfBase` took it for one that the base had.

**The fix.** The era is the high bits of a serial, as it is of a term. The leader chooses serials, so the ledger and its formats are unchanged. An increment also inherits a baseline only if the base has it at the same commit, which covers a base of 0.7.0 and disks that were all rolled back.
The check of a chain still compares serials alone, so that a chain which 0.7.0 spoiled restores its objects. It costs nothing.

**Rejected.** Skipping serials to the commit number, as claims do, would overflow the ranks that a restore gives.

**Test.** `SecondSiteTest.noBaselineGetsTheSerialOfALostOne`.
