# An offline view went behind the workstation's own commit

**Found by** an independent model tester, in two ways, after the offline picture was introduced.

**How it showed.** A save was in doubt, and the repeated `save()` returned its number. The link went while a colleague's large value was on its way, and offline views showed the value from before the save, also after a restart.
Separately, a slow link came back for one acknowledged commit. A view that first read a page not yet checked then showed the object as it was before that commit.

**Cause.** Only the answer to the commit itself told the picture of it, not `resolve`. And the rule only chose where a view starts: an unchecked page could still take the view back from there.

**Fix.** Every way to learn of an own commit ends in `OfflinePicture.onOwnCommit`, and `OfflineView` takes that number as its earliest. The cache file's checkpoint stores it.
The client remembers which objects a commit in doubt wrote, and fetches them once it is resolved, since what it had created was never cached.
A session's view must also stay before its undecided save. Where no commit satisfies both rules, it takes an outcome that `Database.resolve` has found, or waits up to a second for an answer on its way, or else refuses.

**Wrong guesses.** Letting reads raise the earliest commit too made a large file unreadable after one read, which an existing test caught. Another showed that a short run with a large file closed without checking
even the page that it had written. So `close`, and transactions in a session's first second, wait for the check.

**Tests.** `OwnWorkOfflineTest`.

**Cost.** With a cache file, pages that have not been checked since an own commit cannot be read offline, where they used to be shown as of an earlier commit. After a long absence, or with a large file,
that can be most of the cache until the client has been online for long enough. The checkpoint of the unreleased format 4 has one more field.
