# A session's own save hid a colleague's change

**Found by** an independent model tester, as two faults in the fix of K44.

**How it showed.** While a display drew a pipe, a colleague changed it, and another thread of the session edited and saved it. An edit made from the display then overwrote the colleague's change without a clash.
And an offline view that drew after a save made the next edit clash with that very save.

**Cause.** A save raised the version that counts as shown to its own, whatever lay between. Offline views noted their versions by another way, which knew nothing of later saves.

**Fix.** One rule, `SaveAttempt.countsAsShown`, for both kinds of display and for the save itself: a save raises a shown version only if that is the version which it replaced. A redo has accepted any.

**Tests.** `EditorTest.anOwnSaveHidesNoChangeOfAColleagueFromADisplay` and the two after it.

**Cost.** A save keeps eight more bytes for each object that it writes. An offline view keeps those of the saves made since it was taken, and looks through them at each read.
