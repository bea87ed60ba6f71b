# `backup begin` pinned nothing after one with a fast clock

**Found by** an independent model tester, before any release had it.

**How it showed.** One `backup begin` ran on a machine whose clock was a day ahead. Later ones exited with 0 and pinned nothing, so a late part could find its commit gone.

**Cause.** A pin replaces one with a lower turn, and the command took its turn from the time of day.

**Fix.** The sequencer counts the turns of backups' pins, and lets one replace any of the same or an earlier commit.
Taking the commit number as the turn was not enough: on an idle database, a pin that was dropped could not be made again. That is still so under a 0.5.0 leader.

**Cost.** None.

**Tests.** In `BackupInPartsTest`: `aBeginPinsItsCommitAfterOneOnAMachineWithAFastClock`, which failed before the fix, and `aBeginPinsTheSameCommitAgainAfterItsPinWasDropped`.
