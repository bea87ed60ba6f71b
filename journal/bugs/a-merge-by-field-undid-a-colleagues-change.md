# A merge by field undid a colleague's change

The rule chosen here has since been [replaced](a-merge-was-given-a-guessed-base.md), which closed the cases that are open below.

Found by an independent model tester, as a regression from [an earlier fix](merge-base-was-older-than-what-was-read.md). Ada displayed a length of 1, and Bo made it 3.
Her edit checked that the pipe existed, and stored the displayed length plus 10. The base had length 3, so only she seemed to have changed it, and a merge by field saved 11 without a question.

**Cause.** The base was one whole version, chosen by a guess at what the edit had used. The library sees the same calls whichever it was.

**Fix** (`MergeBase`, `DocumentBase`). Each version that the display showed or an unresolved edit read is a possible source, and the base is built field by field.
Where the sources differ, it never says that only mine has changed. If mine equals a source, that is the base and theirs wins. Otherwise the base differs from both sides, which is a conflict.
The same rule serves nested records, maps, entries and roots. It also mends two siblings: a value that an earlier edit had read and a later one wrote, and a root that a colleague had changed and set back.

An application may merge a list by position or by membership. So a list's base is a source that is safe both ways, and if there is none the base is null.

**What failed.** Preferring a stored version to a mix of fields wherever that is safe. `SessionModelTest` showed that it marks fields as changed by both which the edit had left alone.
It also caught a version counted as a source though an earlier edit's value hid it.

**Turned down.** A null base for each conflict of this kind, since 0.5.0 gave one here and few merges handle null. Calling the merge with each source and comparing, since it may ask a person.

**Cost.**
- The base is null in more cases: a source has left the history, a list fits no source, or the record's constructor refuses the mix. All need an edit over a version that was not displayed.
- An edit that happens to set a field back to its displayed value counts as not having changed it.
  One run of `SessionModelTest` meets this with a version that only discarded or saved edits had read. That is open, and its case is expected to fail.
- In a field that both have changed, mine may contain the colleague's change. A merge that adds `mine - base` to theirs then counts that twice, as in 0.5.0.
  No base serves both kinds of merge: if theirs is what the edit read, the sum is right only with a base equal to theirs, and just that base hides the conflict. A redo gives the right sum.

An independent model tester agreed that no base serves both. But the library can see the case, and could give a null base or ask for a redo. So it is open by choice, and not for lack of a fix.

**Tests.** `MergeBaseTest`, and `SessionModelTest.checkBase`.
