# Keeping a taken id redirected a committed reference

**Found by** an independent model tester. Two copies of a file gave out one id offline, and the first was saved. In the second, an edit renamed a deck that referred to the first copy's object.
If that object had changed once more, `keepMine` moved the deck's reference too.

**Cause.** The object's latest version was taken for the commit that created it. Reading for siblings gave two more: neither the edit that creates the id nor those before it were examined,
though a laptop's cache can have the first copy's save before the second gives the id out.

**Fix.** `TakenIds` asks the history whether the ids were unused at each edit's snapshot. It also searches the committed values and entries that the edits read, and what they wrote before the creation.
If the history has expired, it accepts only edits on the creating edit's snapshot whose reads can all still be searched. A file that crosses a restore counts as having seen all commits until then.

**Cost.** `keepMine` reads the history once for each such snapshot, and refuses in more cases, with all edits kept. After a rollback, a clash over an entry that changed before the file was reopened names no author.

**Tests.** `SessionCopiesTest.keepingATakenIdLeavesCommittedReferencesAlone` and `anIdThatWasCommittedBeforeItWasGivenOutAgainIsNotMoved`. No test has an expired history.
