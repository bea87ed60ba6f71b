# A crash hid an own commit from the offline view

**Found by** a model review of the code and the journal, by reading.

**How it showed.** A client with a cache file commits, and its program dies before the next save. The next run, offline, shows the value from before the commit.
The review thought that saves had to fail. A scripted simulation showed that their usual lag of 2 s is enough.

**Cause.** Only a save told the file of the client's last commit.

**Fix.** `OwnCommitNote` overwrites 24 bytes in `NAME.commit` before the application hears of a commit. The next run's views refuse anything older, until it has been online.
A close that leaves the commit in the cache file deletes the note. The cache file itself was not used, since a commit would wait for a save or a compaction.

**Cost.** One unsynced write for each commit of a client with a cache file, under the client's lock. It was not measured. After such a crash nothing is readable offline, where all was readable but old.

**Left.** A power cut can lose the note. Syncing it would add a disk's flush to each commit, and was not tried. A client that cannot create the note warns and goes on.

**Since then** the note is only a fallback for [a save at each commit](a-crash-left-nothing-readable-offline.md).

**Test.** `NextRunOfflineTest.aCrashNeverHidesAnOwnCommit` failed before the fix.

## Still open: a disk that takes no write at all

**No client can have all three of these.**

1. An offline view never shows what an own commit has replaced.
2. After a crash or a power cut on a sound disk, what was saved is readable offline.
3. A client can commit while its cache's disk takes no write.

Take two runs that are the same up to a moment t, at which the file has object X and all calls have returned. In run A the power fails at t. In run B the disk stops taking writes at t, the client commits a new X, which 3 allows, and then the power fails.
Both leave the same bytes. The next run is offline, so those bytes and its clock are all that it has, and it can start at the same time in both. By 2 it shows the old X after A. So it shows it after B, against 1.
The argument assumes that the client has no other storage. A second note on another disk only makes B need both disks, and a laptop has one.

**Tried: giving up 3.** [The change](note-before-each-commit.diff) syncs a note of a commit's objects before sending it, and throws `UnavailableException` with nothing sent if the disk does not take that.
It does close the gap: with the disk as it was when the commit left the client, the next run refused X. It is a sketch, in which a periodic save during the commit could still overtake the note.
But a session in memory can then never be saved once the cache's disk has died. Its edits exist only in that connection, so they are lost for the sake of a cache. `editsInMemoryCanBeSavedThoughTheDiskTakesNoWrite` failed with it.
That takes only the dead disk, where the bug also needs the disk to return for an offline run. And the bug loses nothing: the view is one consistent older state, and a save validates what its edits read. So the change was not kept.

| not built | why |
|---|---|
| Giving up 2, by marking the file as untrusted while it is open | Every flat battery would leave a laptop with nothing to read |
| Sending the commit, and throwing `InDoubtException` until the disk has it | The commit is made, the client's next read shows it, and the offline view hides it all the same |

**Test.** `CrashAfterCommitTest.aCrashWhileTheDiskTakesNoWriteLeaves...` is run B. For 0.7.0 it was [taken out of the failure model](../decisions/what-no-node-can-know.md). It is an open bug again, and `aCrashWhileTheDiskTakesNoWriteHidesNoCommit` is expected to fail.

## Narrowed: a disk whose syncs hang

A model review said that the committing client knows, and that a mere stall was enough. Part of that was preventable. Once the note's sync hung, later commits were not even *written* to the note, though the operating system would have kept that past the program's end. So killing a program that seemed frozen hid them.

A commit whose note is late now also writes it without a sync, on another thread. `aCrashWhileSyncsHangHidesNoCommit` failed before. The three waits together still take 6 s at most.

What is left needs the machine to lose power during the stall, or a disk that refuses or holds up the write itself. Giving up 3 was weighed again and not taken: the manual promises that commits go on beside a hung disk, and unsaved edits cannot be recomputed while a cache can.
A note in mapped memory would outlast refused writes too, but not a power cut. It was not built, since Java 21 cannot unmap it and a failing disk then raises a signal.

## Narrowed again: what the library could have known

The argument above assumes that the client has one disk, and that the next run reads all that is on it. Neither was always so.

- **Other storage.** A cache file often lies on a network drive or a stick, and a program can end while the machine stays up. If the disk takes neither the save, the note nor the erasure, the commit now leaves an empty `ErasureMark` in the folder for temporary files. The next run erases the file, and a save that catches up removes the mark. A `close` that cannot erase leaves one too.
- **A note that cannot be read counted as none.** After an I/O error the next run went on with a warning, and showed what the note would have refused. It now erases the file. Refusing to connect would have kept the cache, but a cache can be fetched again.

The mark has no content, so there is nothing to tear or to check, and it is not synced: that folder seldom outlasts a restart. A second full note there would have kept the rest of the cache readable, at the price of two notes to reconcile.

**Cost.** One look at that folder at each start, and up to 0.5 s more for the first commit in a stall. A program whose note stays unreadable starts with an empty cache each time. So does one for which another user of the machine plants a mark.

**What nobody could know** is the case in which no storage takes a write, or the power cut also clears the temporary files. That is run B, and `aCrashWhileTheDiskTakesNoWriteHidesNoCommit` is still expected to fail.

**Tests.** `CrashAfterCommitTest.aCrashWhileOnlyTheCachesDiskTakesNoWriteHidesNoCommit` and `aNoteThatCannotBeReadHidesNoCommit`.
A real process was also halted after a commit, with every call on the cache's folder failing or hanging, and with one failed read of the note. Before, the next run showed the old value in all three, and now it refuses. After a disk that recovered, the mark was gone and the new value readable.

## No earlier mark or refusal closes it

The argument holds for all that is written up to t, on any number of disks, since runs A and B have written the same by then. So whatever a mark makes the next run refuse after B, it also refuses after A.

| made before t | what follows |
|---|---|
| A mark that the file is open, or that the client is online | After each power cut at the desk, nothing is readable. That gives up 2 |
| A mark for each object that a program may write | A program can write any object after t, so it covers them all |
| A mark that expires unless it is renewed | A dead disk and a dead machine both stop renewing it |
| A commit is refused unless its note is on a disk | That gives up 3. It is the change that was tried |
| The same, but a session's save is let through | Such a save is run B again, and plain commits lose the promise that they go on beside a hung disk |
| A record at the servers | The next run is offline |

Both 2 and 3 are promised, so each of these weakens a promise in order to strengthen another. None was built.
