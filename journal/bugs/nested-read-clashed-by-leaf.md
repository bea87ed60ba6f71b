# A nested read in an edit clashed by leaf

Found by the project's own earlier testing, and listed as a known issue. If a colleague changed something that an edit had read while its body ran, a later `db.read` in that body made the edit clash with any change to the leaves that it passed.

**Cause.** Such a read runs apart from the edit, which then rested on all the objects that it had read, nodes included.

**Fix.** It gets a view that records entries and names, as the edit's own does (`ReadApart`).

The same known issue named a needless clash on a hot object that the session's own `save(body)` had written. Ten simulated workstations doing that to objects of their own, beside a busy plan, had none in 500 saves on the unchanged code.
If the body takes a deferred value of the object itself, a colleague's version has come between that was never shown, and the clash is right.

**Cost.** None.

**Test.** `SessionQueryTest.aNestedReadGoesByEntryAfterAColleagueHasChangedALeafThatTheEditPassed`.
