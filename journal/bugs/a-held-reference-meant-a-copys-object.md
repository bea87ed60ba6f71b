# A held reference came to mean the object of a file's copy

This fix no longer holds: [a session whose id is taken runs no code](../decisions/spare-ids-beside-the-cache.md).

**Found by** an independent model tester, by reading. After `keepMine` or a discard of a taken id, a `Ref` that the program still holds names the copy's object, and an edit could change or link that.

**Cause.** A `Ref` is only an id, and both objects had this one.

**Fix.** The session remembers the ids that it has given up since it was opened. It refuses an edit that uses the copy's object, unless the edit read the id from an object or a committed entry (`TakenIds.checkNotHeld`).

**Turned down.** Leading the old id to the moved object would redirect committed references too.

**Cost.** Until the session is reopened, an edit is also refused if the program looked the copy's object up outside it.

**Left.** A display with the held `Ref` shows the copy's object. So does an edit after reopening, or one that also reads a reference to that object. Nothing tells the two meanings apart there.

**A second model review** agreed. Once both copies have given the id out, two equal `Ref`s mean two objects, and either can be used outside the session. A clash cannot reach that, and refusing the id in displays would also hide the copy's object from the records that rightly refer to it.
So only keeping the ids apart would do. Two equal files, offline, can do that only by chance. Binding the spare ids to a file's place would leave a file that was carried to a laptop without its promised ids, and miss a cloned disk.
The same holds for [edits that may mean both objects](plain-bytes-barred-a-whole-file.md). Their refusal is the safe answer: they stay in the file, and can be listed.

**Tests.** `SessionCopiesTest.aHeldReferenceDoesNotChangeOrLinkTheCopysObject`, and the expected failure `aHeldReferenceDoesNotShowTheCopysObject`.
