# A copy's merge counted as shown

An independent model tester showed what the journal knew by reading. A copy of a session's file merged a colleague's change and saved. The original discarded the saved edit, and its next `modify` replaced the colleague's value, which it had never shown.

**Cause.** Where the object no longer had the edit's value, `SavedWork.countAsShown` took the copy's commit for shown. It guessed that the difference came later.

**Fix.** A version counts as shown only if it has the value of the saved edit. Otherwise it stays news.

**What failed.** Noting nothing at all made the first display the certain base of a later merge, although the user had seen the saved edit since. `SessionCopiesTest` caught that. The base is unknown in that case.

**Cost.** A `modify` after such a discard clashes until the object is redrawn.

**Test.** `SessionCopiesTest.aChangeThatOnlyACopyHasMergedIsStillNews`.
