# A salvage lost all baselines

**Found by** a model review of the manual, which admitted it.

**How it showed.** `salvage` exited with 0, and its backup had no baseline, although the folders held them all. The manual then has the operator wipe the folders.

**Cause.** It rebuilt one commit, and never looked at the ledger's baselines.

**Fix.** Each baseline is rebuilt by the same code, and written as a stage of the backup: the changes since the one before. A baseline that would lack any object is left out and named, and the command exits with 3. Kept under its name, it would pass for what was approved. An object that is lost at the last commit is written as deleted, or the restore would show it as a baseline had it.

Comparing whole states was dropped, since it reads the database once for each baseline. Every stored version has its commit number, so a scan of what is newer is enough.

**Cost.** The baselines are read twice, since the file lists them before their objects. Planning grows with the square of their number, and thousands were not tried. No format changes.

**Tests.** `RecoveryTest.aSalvageKeepsTheWholeBaselinesAndNamesTheOthers`, and the simulation's `SalvageTest.baselinesAreSalvagedFromArchivesTheHistoryAndTheLog`.
