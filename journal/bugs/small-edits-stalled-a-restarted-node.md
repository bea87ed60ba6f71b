# Small edits stalled a restarted node

**Found by** an independent model tester.

**How it showed.** A 1 MB object was saved 1,000 times with one byte changed, while a node was down. After 97 s the node had not caught up at all, and its peers had used 303 s of CPU.

**Cause.** For each answer, which holds one such value, the peer looked up all versions that were asked for. It skipped a large value only if that was stored whole. One stored as a difference was rebuilt from the start of its chain, with a copy for each step, and then thrown away.

**Fix.** A difference begins with the length of its value, so a visitor can decline any value before it is rebuilt. A fetch of a patch declines those outside its commits in the same way, and a batch of versions those that it withholds. A chain is applied to one copy. The node now counts again after about 11 s, for 5 to 7 s of its peers' CPU.

**Cost.** None known.

**Test.** `HistoryTest.findingOneMissedVersionRebuildsNoLargeValueOfTheOthers`.
