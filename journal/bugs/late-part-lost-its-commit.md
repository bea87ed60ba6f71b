# A late part of a backup lost its commit

**Found by** a model review of the code.

**How it showed.** By reading: a part that started after the history had dropped its commit could never be taken.

**Cause.** `backup begin` pinned nothing.

**Fix.** It pins the commit under one fixed holder, so each `begin` replaces the last. A holder for each would pile up 90 days of nightly pins, and a baseline needs a writer and would itself be backed up.

**Cost and limits.** One snapshot stays pinned until the next `begin`, for 90 days at most. It yields to a disk that is short of room. Of two overlapping backups only the later is pinned, by the clocks of the machines that began them.

**Test.** `BackupInPartsTest.theCommitOfTheLatestBeginStaysPinnedForLateParts`, which checks the pin and does not move the horizon.

**Looked at again,** since the pin outlives its backup. It stays. The cluster cannot tell when the last part is safely stored, and a part may be taken again. A shorter life would break the promise that a backup keeps its commit through 90 days of silence.
