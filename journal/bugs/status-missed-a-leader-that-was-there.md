# `status` said "no leader" of a leader whose voters' disks hung

**Found by** an independent model tester, as a lead from reading the code.

**How it showed.** With most disks hung, the first problem was "The sequencer has no leader", which sends an operator to look for a failed election. The exit code was right.

**Cause.** One sentence served both for no leader and for a leader without a majority that counts.

**Fix.** The second case names the leader, and says that too few voters can write its log.

**Test.** `HealthTest.aLeaderWhoseVotersDisksHangIsNotSaidToBeMissing`. **Cost.** None.
