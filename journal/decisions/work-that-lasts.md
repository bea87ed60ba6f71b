# Sessions in files, offline edits and alternatives

Its spare ids have moved: [they live beside the cache file](spare-ids-beside-the-cache.md).

## The problem

A session lived in memory, so a crash lost a day's work. An edit began by asking for a read index, so offline it waited out the timeout and failed, even on a cached and claimed object.
There was no way to show a colleague unsaved work. Since [sessions go by entry](clashes-by-entry.md), an edit is plain data but for its body. That also made a double save silent: an edit that only adds to a sum clashes with nothing.

## The design

A session is a sequence of `Step`s, the same in a file and in an alternative. A `Keeper` writes them. No server changed.

| question | chosen | turned down |
|---|---|---|
| A crash around the commit | The file first names a fresh page. The save deletes its unused slot 0, and reads slot 1. Reopening reads slot 0, and if that has no version, deletes slot 1, after which the save cannot commit | Storing the transaction id. The cluster forgets a client, and a file may be opened after a holiday. Each attempt also has a new id, and would need a sync |
| A copied file | Each edit carries a seal, one unused id for each run of the program, which its save deletes. A used seal is an ordinary clash | One seal for the file: edits that were made in the copy later could never be saved. A receipt that is a live object: one more for every save, and if it is reused, each save blocks the undo of the one before |
| A torn end or damage | The header has the length up to the last sync, and is itself synced with the next record. Below it all must be whole | Calling a bad last record torn, as most logs do. A copy that was cut short would open with fewer edits |
| The history that it belongs to | Identity, epoch and number. For another epoch a short second connection asks, by opening a session | The identity alone. After all disks are rolled back, equal version numbers hide other values |
| Resolving by value | One more edit, which stands in for all earlier reads of that object or key | Rewriting the edits that clash. Discarding the last would leave an earlier value that overwrites the colleague's without a clash |
| The base value | Stored with the first edit that replaces the object | The history alone, which an alternative outlives |
| Ids offline | 512 spare pages. The file says that a page is used before any of its ids is | Noting it with the edit. A body that throws has seen its ids too |
| An alternative after a restore | Each read has 8 bytes of its value's SHA-256, and is compared by that | Version numbers. A restore gives every object a new one, and deleted objects none, so all would clash but the one case that must |
| Telling an import from a restore | The directory holds its own id, and lies alone in a page's last slot | The identity, which both change |
| Finding alternatives | One root and a directory | A root for each. Roots share 64 buckets, so every new alternative would clash with some colleagues' sessions |

## Wrong guesses

- Deleted ids that never had an object were thought invisible. `History.changes` listed them, with no value on either side. It now leaves such changes out.
- `import --replace-roots` replaced the directory, and so cut off the live alternatives of its target. Without that option the root made it refuse. It now leaves the target's own in place.
- What the display showed was first stored only with the next edit. A crash after a display lost it. It is now appended after each display, without a sync, and a redraw that shows the same adds nothing.

## Checks

`SessionCrashPropertyTest` holds a session against two lists, and reopens the file as it was before, within and after each appended record. It does not cut into a rewrite, which is a rename.
The simulation's `LastingWork` kills the workstation within 20 ms of one commit in ten. It has a world of its own, since the oracle must know the body behind each commit.
The torture run kills two processes every few seconds beside its other faults.

## Numbers

One node in the same process, on four cores of a busy machine that were also compiling. One run each, so a factor of two means little. Each edit creates a pipe, files it in an index and a set,
and adds to a sum. All results were checked. Times are in ms.

| session | edits | an edit | reopening | showing the index | a discard | save | file |
|---|---|---|---|---|---|---|---|
| In memory | 10 | 0.6 | | 0.5 | 0.2 | 7 | |
| In a file | 10 | 1.5 | 4 | 2.3 | 0.9 | 6 | 3 kB |
| An alternative | 10 | 2.7 | 12 | 0.7 | 2.4 | 7 | |
| In memory | 50,000 | 0.4 | | 178 | 561 | 2,180 | |
| In a file | 50,000 | 0.8 | 1,603 | 173 | 446 | 1,319 | 15.5 MB |
| An alternative | 50,000 | 1.6 | 795 | 74 | 575 | 753 | |

So an edit costs one sync or one commit more, at any size. A laptop's sync is slower than this machine's. A discard still rebuilds the whole log in memory.

## An independent model review

| tried | result |
|---|---|
| A copy renamed over an open file, as tools that synchronise folders do | **Lost every later edit,** since they went to a file without a name. A shorter copy written in place would get a hole. Each write now checks the file's key and length, and refuses. Writing over the other file was turned down: it may hold work too |
| An open file deleted, and the session closed | **Lost all edits.** Closing now writes it again |
| A full disk, by a limit on the size of files: 39 edits in three runs, 21 of them refused | The sum was right. But a torn end took a rewrite, so the file would not open while there was no room. It is now cut off in place, as is a record that failed, and a failed rewrite deletes its remains |
| A crash in the rewrite after a save, with none, half or all of the new file written | Nothing was saved twice |
| Two copies that gave out one id offline, under different seals | The second save clashes, and cannot be resolved over the first |

Doubts, two writers of an alternative, restores and resolving by value were only read, with no finding. Not tried: a failing sync, a power cut, Windows.
A file that is overwritten in place by one at least as long is not noticed.

## Left to do

- An alternative takes no edit offline, and a view of one does not follow its writer. A file cannot become an alternative.
- If a copy that was taken in the middle of a run is saved first, the original's later edits of that run can only be discarded. A seal for each edit would end that, at one more write each.
- After a restore, a file's edits cannot be saved. Digests would carry them over as they do an alternative's, but a backup has no seals.
- The cache file can lag an edit's reads by 2 s at a crash. The session then shows nothing until it has been online.
- Large saves are as slow as before.
