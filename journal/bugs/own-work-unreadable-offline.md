# What a workstation created could not be read offline (K92)

**Found by** an independent model tester.

**How it showed.** An engineer made two assemblies in two commits and edited the second. No offline view had both, in that run or the next.

**Cause.** A page that the client began entered the cache untracked, verified up to its commit, and nothing queued it for checking. Each path had to remember what it had left missing, and this one did not.

**Fix.** `OfflinePicture` works out what is missing, for every page that changes: its wanted objects whose values at a number are not cached. It keeps the versions of the last commit at which nothing was, and
`Refiller` builds a later one. A picture that would hide the client's own commit or edit is given up, and the transaction waits up to a second for the next, within its timeout.

**Wrong guesses.** Queuing the page leaves a gap if the link is cut first, and does nothing for the colleagues' changes that a commit's answer brings without values. Always showing the older picture hid what had just been prefetched,
which an existing test caught. So a read gives up a picture that is seconds behind. Wanting every value that a change brought made a neighbour that nobody had read spoil the picture, which the model test caught. It then caught
the opposite: such a value was read through an older snapshot and did not become wanted.

**Not closed.** If the missing values take over a second, or the link is cut during that wait, the view has the commit and lacks those values. No view could have both.

**Tests.** `OfflineModelTest`, `WholeCacheTest.whatWasCreatedInSeveralCommitsIsInOneView` and `aCutJustAfterOwnCommitLeavesAWholeViewThatHasIt`.

On real processes, with a colleague changing cached objects of 30 KB every 10 ms or so, the view was whole after each of 40 silent cuts and 12 kills. Twenty of the cuts came straight after a commit.

**Cost.** Only with a cache file: a commit that follows colleagues' changes of large cached objects takes a few round trips more, and each change keeps the replaced version briefly.
