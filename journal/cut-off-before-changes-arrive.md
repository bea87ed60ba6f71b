# A cut before a colleague's change has arrived

**Found by** an independent model tester. It is still open.

**How it shows.** A colleague changes a cached mesh of 8 MiB. A laptop on a link of 400 kB/s then commits a note, and is cut off. Its offline view has the note, and throws for the mesh.
The same follows a slow change that a listener has been told of, and for pages that a returning laptop has not checked.

**Cause.** Every state of the database that has the note also has the new mesh, whose bytes never came. So a view must lack the mesh, hide the commit, or show a state that never existed. It does the first, with an error.

**Tried: waiting for the values until the timeout,** and not for a second. The commit took 22 s and the view was whole. With the cut 5 s into that wait, the commit returned after 30 s and the mesh was missing all the same.
So it only moves the window, and makes each save on a slow link wait for data that can be fetched again. It was undone.

**Not tried.**

| way | why not |
|---|---|
| Refuse the commit until the cache is whole | That validates the whole cache. A laptop could not save while any large cached object keeps changing |
| Lay the commit over the older picture | The colleague may have read the old note, so no order of the two has that state |
| Let a view that reads the mesh first go back | It then lacks the note, and an earlier tester found [that](offline-view-behind-own-commit.md) worse |

**Test.** `CutOffBeforeChangesArrive` in `rigs/known-bugs`. It passes by luck if the commit's answer queues behind the mesh.
