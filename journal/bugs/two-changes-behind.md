# A voter that had missed two changes could never count again

**Found by** an independent model tester, twice. The fix of K38 caused it, and no release had it. No data was lost.

**How it showed.** A voter was paused while another node was drained, which is two changes of the voters. Then one node died, and the other two never elected a leader.
If the voter had been down instead, even `vouch` did not help.

**Cause.** A node that hears of two changes which it lacks goes back to rejoining, because old disks may have admitted it among themselves. Only a leader could admit it again. Each message also undid a `vouch`.

**Fix.** A vote names the last epoch in which that incarnation counted. If the candidate's history has passed through it, the admission was a true one, and the vote counts, as do the voter's acknowledgements in that term.
A `vouch` lasts until the node has caught up with the changes.

**Wrong guesses.** Counts and terms cannot tell the two cases apart: a group that re-forms picks its term at random. The candidate's log could, but it is trimmed. Epochs are in every snapshot.

The model now lets every admitted node's vote count, which is more than the code does, and is still safe. It assumes that notes survive. For lost notes there is a scripted test.

**Tests.** `OldVotersTest`: `aVoterThatWasOnlyCutOffDuringTwoChangesStillCounts`, `aMajorityGoesOnWhenVouchedForThoughOneOfItMissedTwoChanges`, and `oldMachinesThatHaveReformedDoNotElectAVoterThatLacksACommit`, which fails if every vote counts.

**Cost.** Eight bytes in a vote.
