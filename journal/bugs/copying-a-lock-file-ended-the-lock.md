# Copying a lock file ended the lock

**Found by** a model review of the code, and shown on the real programs. A program copied its project's folder while a session was open. A second process could then open the session's file.

**Cause.** A POSIX record lock ends when its process closes any descriptor of the file. Java 21 has no other kind of lock.

**Fix.** The holder also writes its process id, its start time and the file's path into the lock file, and erases them when it closes. Whoever gets the lock refuses the file if that process still runs.
The path keeps a copied lock file from barring the copy. Cache files have the same guard.

**Cost.** None known. The note means nothing to another machine or container, or to release 0.5.0. A lock file with another program's contents is left as it is, and gets no note.

**Test.** `FileClaimTest`.
