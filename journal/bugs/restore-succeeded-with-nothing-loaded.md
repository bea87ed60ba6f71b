# A restore succeeded with nothing loaded

**Found by** an independent model tester, from reading. A test with real nodes then showed it.

**Cause.** A second run took "there are commits, and no mark" to mean that the first had made its last commit. That also holds if somebody else commits between the restore's first step and its mark.

**Wrong guess.** The lead blamed a workstation's commit in flight. The first step makes the sequencer forget its clients, so that one is refused. The commit that gets in is that of an admin's command with `--rehearsal`.

**Fix.** A restore leaps its commit numbers only after it has set its mark. So it counts as loaded only past the leap, and the second run now says that the cluster is not empty.

**Test.** `RestoreTest.aCommitBeforeTheLoadingDoesNotPassForAFinishedRestore`. **Cost.** None.
