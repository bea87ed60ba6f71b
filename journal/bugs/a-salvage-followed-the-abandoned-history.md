# A salvage followed the abandoned history

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** After `vouch`, the cluster acknowledged 9 commits and lost its majority again. Given the vouched node's folder and one that had been set aside before, `salvage` wrote the abandoned history and exited with 0.

**Cause.** It chose the most advanced log *among those that all checkpoints agree with*. The old folder's checkpoint ruled out the new history, and the new folder had no checkpoint yet that ruled out the old.

**The fix.** In one history the most advanced log has all that was committed. So that log is taken, and if a folder contradicts it, the salvage is refused.

**The same mistake the other way round.** If the abandoned history has the higher term, no checkpoint shows the fork, and the new commits look like a deposed leader's. But a leader logs commits only once its election is committed.
So a log that has commits of a term also contradicts one that knows nothing of that term.

**What it costs.** The operator must choose the folders of one history. At first [a deposed leader was taken for a fork](a-salvage-takes-a-deposed-leader-for-a-fork.md).

**What failed.** Six tests of hand-written disks, which all had one log index whatever their checkpoint. Their indexes now follow the checkpoint, and no assertion changed.

**Tests.** `SalvageTest.anAbandonedCheckpointDoesNotOutweighLaterCommits` and `neitherDoesAnAbandonedLogWithAHigherTerm`.
