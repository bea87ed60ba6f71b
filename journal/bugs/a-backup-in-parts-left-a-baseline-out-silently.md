# A backup in parts left a baseline out silently

**Found by** a model review of the manual's caveats. Only `backup --help` admitted it.

**How it showed.** A baseline that was renamed between the starts of two parts was restored under neither name, though every part had its commit.
One that was named between them was left out without a word, unless the first file on the command line listed it. `backup verify` never said anything.

**Cause.** The restore kept the baselines that *all* parts list, and warned of those that the *first* part lists.

**Fix.** `RestorePlan` takes the baselines that *any* part lists. It keeps each whose commit all parts have, and `verify` and `restore` name every other one.

**What cannot be kept.** A part that is already written cannot gain a commit that is named later. A whole backup lacks a baseline that is named after its start too.
The next increment carries it.

**Cost.** A name that was dropped between two parts' starts can come back in the restore, as one does that is dropped during a whole backup.

**Tests.** `BackupBaselinesTest.oneThatIsRenamedBetweenTwoPartsKeepsBothNames` and `verifyAndRestoreNameOneThatOnlyALaterPartHas`. Both failed before the fix.
