# A crash just after a commit left nothing readable offline

**Found by** the model that made [the earlier fix](a-crash-hid-an-own-commit-offline.md), as its cost.

**How it showed.** A laptop commits, and its program dies within the 2 to 30 s before the next save. Offline, the next run refuses every object.

**Cause.** The disk had only the commit's number. That proves the file too old, and gives nothing to show instead.

| option | verdict |
|---|---|
| Note the commit's writes, and lay them over the last save | Not built. Colleagues' commits in between would be missing, so the view would mix two moments |
| A whole save at each commit | Not built. It lists every page, which is a megabyte for 40,000 |
| A save of only the pages touched since the last | Taken |

**Fix.** A commit or an edit waits up to a second for a synced save, which `DiskTask` runs on another thread and shares among callers. The save appends the changed pages and an `Increment`.
The file marks a tracked page as verified up to the last save, so an unchanged page needs no entry. Each increment names the one before, since skipping a damaged one would pass an old page off as current.
Periodic saves stay whole, and so is the first after a start, a failure, a compaction or 2,048 touched pages. `NAME.commit` is now written only if the save is late or fails.

**Cost.** The cache file is format 5. 0.5.0 starts such a file afresh, and a site node's page files too, which have the same header. Each commit of a client with a cache file waits for a sync.
The median of 3,000 commits to a local node went from 1.3 ms in 0.5.0 to 2.6 ms with 10 cached pages, and from 1.2 to 1.4 ms with 40,000. Those are single runs on a busy machine. The slowest took 251 ms.
After a crash, `connect` skims the whole file.

**A late save.** Behind a compaction, or on a slow or full disk, a crash still left a refusal of everything. So the note now also lists the objects that the unsaved commits wrote, in 16 KB that are reserved at the start.
The next run shows the last save, and refuses only those. That is one moment, and shows nothing that an own commit has replaced. The list counts only if its checksum fits and the file still has the save that it follows.

**Long lists and saves in doubt.** All was still refused if the unsaved commits wrote over 1,000 pages, or one was a session's save whose outcome came later.
The note now grows, and drops its list only if the disk has no room for that. The list ends at 1,000 pages more than are cached, by when the cache has overflowed. A session's report of a commit that is already listed no longer makes the list unknown.

**Left.** All is refused if an unsaved commit was left in doubt by an earlier run and resolved by this one, since [nobody knows what it wrote](a-resolved-commit-was-missing-from-the-note.md).
A save has the gaps that the running client's view has: see [the objects that stay unreadable](what-stays-unreadable-offline.md).

**Tests.** `CrashAfterCommitTest`, `NextRunOfflineTest.aCrashNeverHidesAnOwnCommit`, and a crash after each commit in `OfflineModelTest`.
On real processes, 8 kills under four writers left each acknowledged commit and 200 other objects readable in one view.
