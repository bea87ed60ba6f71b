# A saved copy left a stale base, and a merge dropped an edit

**Found by** an independent model tester. An edit changed a bore from 80 to 100, and the display showed 100. A copy of the file saved that edit, and the user discarded it. He then set the bore back to 80.
That clashed with his own saved value, and the merge was given the base 80. So his change looked like none, and 100 stayed.

**Cause.** A display notes an unsaved value as the version that it replaces. The session's own save moves that note on, and the discard of a saved edit did not. Entries had the same fault.

**Fix** (`SavedWork.countAsShown`). The discard counts the edit's entries as shown, and each object's present version if that has the edit's value. Any other object clashes when it is next replaced, and has no base.

**Turned down.** Taking the version of the copy's save as the base. The copy may have saved further edits with it, which this display never showed.

**Test.** `SessionCopiesTest.whatACopyHasSavedCountsAsShownAndWhatCameAfterDoesNot`.
