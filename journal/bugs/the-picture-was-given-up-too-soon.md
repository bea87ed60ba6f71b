# The offline picture was given up before the next was whole

**Found by** an independent model tester, in four ways. All need a cache file, and a colleague who changes large cached objects.

| what the program did | how it showed |
|---|---|
| It only redrew a query that gained members | After 3 of 10 cuts, objects that it had read were unavailable offline |
| A body fetched a new object and threw | The same, after each cut in the next second |
| A drag referred to a changing object | The same, after 8 of 10 cuts |
| A drag changed a table's member, or added to a sum | It froze for two round trips about once a second |

Later the tester found two more, in an outage. A `writeRecent` of a changed object left the rest unreadable, and one that read an undisplayed changed object was refused. The same fix closed both, and that program passes too.

**Cause.** One wanted object that is newer than the picture ended it, and offline views then started at the present, which lacks the changed values. Each call had to remember to wait for the next picture, and these did not.
And the recent snapshot ran ahead of the picture, which was refilled once a second. So a recent edit read something newer, ended the picture and waited.

**Fix.** The last picture stands in until the next is whole. It lacks only the newly wanted objects. It is still given up for an own commit or edit, and by a read once it is seconds behind.
And the recent snapshot follows the picture: a renewal waits for that, for two periods at most.

**Not kept.** Marking what a renewal is about to fetch as needed only by later pictures. It covered the first row alone, and took a second table.

**What stays.** The redrawing program still failed after 4 of 20 cuts, when its offline query named a member that no view had shown yet. A picture fetches no objects for new entries, as `Database.offline` says. Counting only the members that had been shown, none of 20 failed. The other three programs pass.

**Cost.** With a cache file, a viewer fetches the changes of all cached objects at each renewal, up to ten times a second, where it fetched those not displayed once a second.
If the link is cut before the next picture is whole, the object that was read last is unavailable, in place of those that colleagues have changed.

**Tests.** `WholeCacheTest.aBodyThatThrowsLeavesAllThatWasReadBefore`, and the two `withACacheFile...` in `RecentViewsTest`.
