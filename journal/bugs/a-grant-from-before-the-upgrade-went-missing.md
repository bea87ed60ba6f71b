# A grant from before `upgrade finish` went missing

**Open, since its fix was undone. A standby's part is fixed. Found by** an independent model tester, whose rolling upgrade changed rights with the commands of both releases, and then compared a restore with its original.

**How it showed.** A right was withdrawn before `upgrade finish`, and granted again without the cluster's folder or with 0.7.0's command. Every later restore took it away, though backup and original both had it.
A standby lost such a right too: it was told of the withdrawal, but not of the grant, if either database's upgrade was unfinished.

**Cause.** The ledger of 0.7.0 has no room for [serials](a-right-that-was-granted-again-went-missing.md). So those grants had 0 for ever, which every note covers, and which never counted as "granted anew".

**The attempt.** A grant that stands at a commit is later than any withdrawal that was noted before that commit. So such grants were [given that commit as their serial](a-grant-from-before-the-upgrade-went-missing.diff), when a live database finished its upgrade and when a backup without serials was restored.
That [brought withdrawn rights back](a-withdrawn-right-returned-in-a-promotion.md) in two ways, which is worse than a missing one, and was undone.

**What is fixed.** A renewed grant without a serial is passed on to rehearsals with the backup's serial, so that the next note reaches it. A rehearsal at version 0.7 does not know what its backup had, and gets the original's present right.

| option | why not |
|---|---|
| Give the rehearsal a serial above the original's newest commit | In an idle database the next withdrawal's note would not reach it |
| Pass no withdrawal on to an old rehearsal | It may be the only one left to know |
| Number the grants in a take-over by the last commit that it keeps | A withdrawal is noted before it is made, in case the main site is lost meanwhile. Under load the mirrors then have later commits without it, and the right would return |

**What is left.** A take-over or a restore repeats an outdated note against a grant from before `upgrade finish`, and says so. `promote` does not give such a grant to a standby that missed it. The right stays away, which is the safe side.

**Tests.** `GrantsBeforeAnUpgradeTest`. The two of standbys failed without their fix. Those of a take-over and of two restores are expected to fail.
