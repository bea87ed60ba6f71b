# A redraw went behind what the session had told

An independent model tester found that `readRecent` showed a bore of 1 for up to a second after an edit had thrown "The bore is now 2", or after `clashes()` had listed that change. A save that clashed, or only read, did the same.

**Cause.** Only displays and edits that were kept raised the floor of the recent snapshot.

**Fix.** `SessionLock`, through which all those calls go, raises it after each call that asks the cluster, whether that returns or throws. An edit that is kept raises it only to what it read, so a drag still waits for nothing. A call that fails for an outage raises nothing, so the display rides that out.

**Cost.** The redraw after such a call may have to fetch what has changed.

**Test.** `RecentAfterNewsTest`.
