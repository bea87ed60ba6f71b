# A grant from before `upgrade finish` went missing

**Fixed, but for one window. Found by** an independent model tester, whose rolling upgrade changed rights with the commands of both releases, and then compared a restore with its original.

**How it showed.** A right was withdrawn before `upgrade finish`, and granted again without the cluster's folder or with 0.7.0's command. Every later restore took it away, though backup and original both had it.
A standby lost such a right too: it was told of the withdrawal, but not of the grant, if either database's upgrade was unfinished.

**Cause.** The ledger of 0.7.0 has no room for [serials](a-right-that-was-granted-again-went-missing.md). So those grants had 0 for ever, which every note covers, and which never counted as "granted anew".

**Fix.** A grant that stands at a commit is later than any withdrawal that was noted before that commit. `Areas.numberedAt` records that as soon as there is room: when a live database finishes its upgrade, and when a backup without serials is restored.
A rehearsal's upgrade numbers nothing, since its commit numbers are far above those of its original's notes.

A renewed grant without a serial is passed on to rehearsals with the backup's serial, so that the next note reaches it. A rehearsal at version 0.7 does not know what its backup had, and gets the original's present right.

| option | why not |
|---|---|
| Give the rehearsal a serial above the original's newest commit | In an idle database the next withdrawal's note would not reach it |
| Pass no withdrawal on to an old rehearsal | It may be the only one left to know |
| Number the grants in a take-over by the last commit that it keeps | A withdrawal is noted before it is made, in case the main site is lost meanwhile. Under load the mirrors then have later commits without it, and the right would return |

**The price.** After `upgrade finish`, the backups of every database with an area have format 6. A note no longer applies to a right that has outlived it in a live database before `upgrade finish`, as after a take-over that was not given the folder.

**What is left.** A take-over before `upgrade finish` still repeats an outdated note, and says so. So does the restore of a backup from before then, if no commit came between the note and the backup. The right stays away, which is the safe side.

**Tests.** `GrantsBeforeAnUpgradeTest`. Four failed without the fix, one guards against a leak, and that of the take-over is expected to fail.
