# A commit that was sent again erased a colleague's roots

K31. Found by an independent model tester. It lost acknowledged data in plain use.

**How it showed.** A long `begin` set a root. Its commit erased 5 of the 200 roots that a colleague had saved meanwhile.

**Cause.** A transaction moves past a change to a bucket of roots by making its own changes again on the newer bucket. `Committer` took the writes once. After a
"too old", a fence or an unexplained conflict it moved the snapshot, and sent the old bucket with the new snapshot, which the servers rightly accepted. The cache was given the old bucket too.

**Fix.** An `Upload` holds the snapshot, the reads and the writes, taken together. A request is built from one upload alone, and each move of the snapshot makes a new one.

**Test.** `CommitGuardsTest.aCommitThatIsSentAgainKeepsTheRootsThatItMovedPast`, for each of the three answers.

**Cost.** None.
