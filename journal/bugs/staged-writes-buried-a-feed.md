# Staged writes buried a follower's feed

**Found by** running `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` [on other seeds](../measurements/scripts-on-other-seeds.md). On seeds 3 and 32, 139 and 229 calls ended unavailable or in doubt.

**Wrong guess:** that the cause was two leaders that called themselves slow. The second did so only after a follower had closed its sessions, and its workstations had moved to the leader.

**Cause.** A write goes once a majority has room, but was also sent to the third replica until that owed 4 MiB. That is 2.6 s of this link, and the feed waits in the same queue.

**Fix.** A replica whose queue is full and over 0.4 s long is passed over, if the others can make a majority. It gets those writes by repair.

**Cost.** A replica with a slow link or disk needs repairs sooner.

**Test.** `writesThatAMajorityTakesDoNotBuryTheFeedOfTheThirdNode` finds 4.2 MB queued without the fix. The flood of 40 KB values passes on seeds 1 to 50. It had failed on 2 of 13.
