# A held reference came to mean the object of a file's copy

**Found by** an independent model tester, by reading. After `keepMine` or a discard of a taken id, a `Ref` that the program still holds names the copy's object, and an edit could change or link that.

**Cause.** A `Ref` is only an id, and both objects had this one.

**Fix.** The session remembers the ids that it has given up since it was opened. It refuses an edit that uses the copy's object, unless the edit read the id from an object or a committed entry (`TakenIds.checkNotHeld`).

**Turned down.** Leading the old id to the moved object would redirect committed references too.

**Cost.** Until the session is reopened, an edit is also refused if the program looked the copy's object up outside it.

**Left.** A display with the held `Ref` shows the copy's object. So does an edit after reopening, or one that also reads a reference to that object. Nothing tells the two meanings apart there.

**Tests.** `SessionCopiesTest.aHeldReferenceDoesNotChangeOrLinkTheCopysObject`, and the expected failure `aHeldReferenceDoesNotShowTheCopysObject`.
