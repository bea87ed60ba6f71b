# A take-over trusted an old disk

**Found by** an independent model tester, on real processes.

**How it showed.** Mirror C was cut off, so A and B confirmed commits. The main site was lost, B was down, and A restarted on a disk from five seconds earlier. The take-over went ahead with A and C, and lost at least 40 commits for which `awaitSecondSite` had returned. It also advised to empty B, the one disk that had them.

**Cause.** Any majority of a shard's mirrors was taken to meet the majority that had confirmed. That is so only if none of them has forgotten. The main site knows this as I9, and the take-over vouched for every disk instead.

**Fix.** A mirror says whether it has been up to date since it started. Unless most of a shard's mirrors have, the command refuses until the absent ones answer, or are named in `--gone`. It keeps its own note of that, since a promise vouches for the disk and a second run would otherwise pass. The advice to empty a folder is gone.

**Cost.** After a power cut at both sites, a take-over with one mirror dead takes one more option.

**Test.** `SecondSiteTest.aMirrorOnAnOldDisk...`.
