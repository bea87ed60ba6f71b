# An edit stored an object under its own root in the shared area

**Found by** an independent model tester.

**How it showed.** An edit changed a shared pipe and set a root to a new estimate. `update` refuses that as ambiguous. A session saved the estimate where the group read it.

**Cause.** An edit hands its roots to the session, so they were not among the writes from which the area is chosen.

**Fix.** An edit's change of a root counts as a change outside, like those of its sets and sums.
The reverse mistake was beside it: the library's own seal counted as a change, so the last body of a file's save could create nothing in the edits' area. The area is settled before the library writes.

**Cost.** None.

**Tests.** `AreaPlacementTest.rootCountsAsOutsideInAnEdit` and `lastBodyOfASaveCreatesInTheAreaThatTheEditsChange`.
