# A recent edit is refused in an outage

This is open. An independent model tester cut the link while the recent snapshot was young. A `writeRecent` that created an object waited for the timeout and threw, though `write` makes that edit offline. After that edit, a session file's `readRecent` did the same. Nothing is lost.

**Cause.** `Presence.awaitRecent` takes a young snapshot for being online. `FileKeeper.checkUnsavedIn` has each display read the versions of the seal and the spare ids, which are not cached.

**Considered, and not built.**
- Make the edit offline whenever the gateway is silent. A drag that works on the recent snapshot would stall for 3 s, and fail if the offline view lacks a large value.
- Skip the display's check while the gateway is silent. A snapshot that has a copy's save would then count an addition twice.

**What is left to try.** Keep the draft on the recent snapshot, and let each request for ids or leaves give up after 3 s, as `Presence.await` does. Skip the seal's check for a snapshot from before the edit was made, which cannot have its save.

**Tests.** Two in `RecentViewsTest` are expected to fail.
