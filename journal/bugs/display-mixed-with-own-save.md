# A display mixed its edits with their own save

K44 and K79. Found by an independent model tester. Nothing stored was wrong, unless a user acted on the picture.

**How it showed.** One thread drew while another edited and saved, and the display showed 350 t of 300. A display that threw also waited for a running edit.

**Cause.** `Editor.read` took the edits once, and its snapshot then moved past a save of those and later edits. The edits go with the snapshot but are in no read set. Its catch blocks took the session's lock to tell an own save from a clash.

**Fix.** Each run of a display takes the edits itself, and its snapshot stays before any save of them. A save that is sent later stops the snapshot (`Attempt.moveOnlyWhile`), and the display runs once more if it needs a newer one.
For a save that is under way or in doubt, the display reads one object that the save writes. Only if that has changed does it need the outcome. Clashes are looked up in the display's own transaction, with no lock.

Reading the code while fixing this found that a display which ended after a save noted the older versions as shown, so the next edit clashed with the session's own save.

**Wrong guess.** Checking afterwards and running again. The discarded run would still have seen the mix.

**Tests.** `EditorTest`, the five about displays.

**Cost.** A display waits for the answer to a save that has just committed, or that a colleague has just overtaken. An offline display throws `UnavailableException` for what has changed since a save that is still in doubt, if the cache has heard of that save.
