# A second undo took from a sum again

Found by [the audit](../measurements/audit-of-0.5.0.md).

**How it showed.** A merge of an alternative added 5 to a sum. It was undone, the alternative that came back was dropped, and a second undo left the sum at -5.

**Cause.** Two guesses from values. A sum noted an undo only if the commit had written nothing else, since the other objects would show a first undo. But anybody can set those back.
And where its 32 notes might have forgotten a commit, the undo was allowed if the total was as the commit had left it, which any later addition can bring about.

**Fix.** Every undo of an addition is noted in the sum, and only the notes decide. Both guesses are deleted.
The first number of a full list is a horizon, and an undo that would set or clear a note at or below it is refused. An undo of an undo used to bring back evicted notes too, which by reading could lower the horizon. It no longer does.

| option | verdict |
|---|---|
| Keep 32 notes | A run of commits undone newest first would stop at the 33rd, which worked before |
| Keep 1,000 | Chosen. The root grows by one number for each undo, to several KB at most |
| Keep all | The root would grow without bound, and each addition to an unspread sum rewrites it |
| Search the root's history | Exact, but reads every later version of an unspread sum. Not built |

**Cost.** Each such undo now writes the root of a spread sum. That was not timed.

**Also.** An undo into a dropped table, or of a value too long for a later index, now throws `UndoRefusedException`. A save into a dropped table remains a known issue.

**Tests.** `AdditionsTest` and `TableTest`. The model of `SessionPropertyTest` had copied the first guess, so it could not find this. It now has the new rule.
