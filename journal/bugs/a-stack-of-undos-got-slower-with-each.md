# A stack of undos got slower with each one

**Found by** an independent model tester, by reading, before any release had it.

**How it showed.** The edits of one object were undone newest first. Over a link of 10 ms the 201st undo took 4.7 s, where 0.7.0 takes 0.1 s. The machine was busy, so the times are rough.

**Cause.** An undo [checks the later undos](../decisions/what-a-commit-undoes.md) of its objects against their values. It did so one by one, with two round trips each.

**Fix.** `UndoEvidence.prepare` checks 64 small undos with shared calls. If the history has dropped one of them, the rest are checked one by one, which tells whether that matters. No other fix was tried.

**Cost.** An undo still reads the values of all later undos of its objects. Reverts, parts, commits of over 256 writes and large values still take their own calls.

**Test.** `UndoStackTest` counts the calls.
