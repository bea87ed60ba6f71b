# A recent edit was refused in an outage

**Found by** an independent model tester, who cut the link while the recent snapshot was young.

**How it showed.** A `writeRecent` that created an object waited for the timeout and threw, though `write` makes that edit offline. After that edit, a session file's `readRecent` did the same. Nothing was lost.

**Cause.** An edit was online or offline from its start, and a young snapshot counted as being online. A plain `write` had the same gap if the link went during its body.
And each display of a file's edits reads their seals and spare ids, to notice a copy's save. Those of an offline edit are not cached.

**Fix.** Each step of an edit that may need the cluster goes through `Presence.onlineOrElse`. After 3 s in which no gateway was heard, `OptionalWaits` ends the wait, and the edit goes on offline at the same snapshot, with spare ids. Later edits of that outage do not wait.
A recent display then leaves out the seals of edits that are newer than its snapshot, which cannot have their save. The renewals fetch the seal of an online edit, so that is there once the snapshot passes the edit.

| not built | why |
|---|---|
| Edit offline whenever the gateway is silent | A drag would stall for 3 s, and fail if the offline view lacks a large value |
| Run the body again as an offline edit | A body runs once |
| Let the edit go back to the offline view's commit | It could then miss what the display has shown |
| Skip the seals whenever the gateway is silent | A snapshot that has a copy's save would count an addition twice |
| A deadline of 3 s for each step | A large value on a slow link would never arrive |

**Cost.** An edit that needs an uncached object throws after 3 s of silence, where it waited for the timeout. In an outage a recent display, like an offline one, notices a cloned disk's id only if that is cached.

**Tests.** Six in `RecentViewsTest`, from `aRecentEditCreatesAnObjectInAnOutage` on. `anOutageShowsNoEditOverItsSaveByACopy` guards the fix, and passed before it.
