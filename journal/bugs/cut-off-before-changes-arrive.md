# A cut before a colleague's change has arrived

**Found by** an independent model tester. It is still open.

**How it shows.** A colleague changes a cached mesh of 8 MiB. A laptop on a link of 400 kB/s then commits a note, and is cut off. Its offline view has the note, and throws for the mesh.
The same follows a slow change that a listener has been told of, and for pages that a returning laptop has not checked.

**Cause.** Every state of the database that has the note also has the new mesh, whose bytes never came. So a view must lack the mesh, hide the commit, or show a state that never existed. It does the first, with an error.

**Tried: waiting for the values until the timeout,** and not for a second. The commit took 22 s and the view was whole. With the cut 5 s into that wait, the commit returned after 30 s and the mesh was missing all the same.
So it only moves the window, and makes each save on a slow link wait for data that can be fetched again. It was undone.

**Tried: keeping the older picture,** for a view that meets the mesh before it has read anything newer. Such a view then refused the note, so as not to hide the commit.
The program passed, but no view had both: mesh first, it threw for the note, and note first, for the mesh. So a display that skips what is missing lost the user's own work, depending on its order of reading. It was not kept.

No fix can give both. The colleague's commit may be ordered just before the laptop's, and the link be cut just after the answer, so that none of the new bytes has crossed it.
Only withholding that answer avoids it, which leaves a commit in doubt for the sake of data that can be fetched again.

**Not tried.**

| way | why not |
|---|---|
| Refuse the commit until the cache is whole | That validates the whole cache. A laptop could not save while any large cached object keeps changing |
| Lay the commit over the older picture | The colleague may have read the old note, so no order of the two has that state |
| Let a view that reads the mesh first show the old note | That hides the commit, and an earlier tester found [that](offline-view-behind-own-commit.md) worse |

**Test.** `CutOffBeforeChangesArrive` in `rigs/known-bugs`. It passes by luck if the commit's answer queues behind the mesh.
