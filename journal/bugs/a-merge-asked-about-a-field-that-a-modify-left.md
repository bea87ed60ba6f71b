# A merge asked about a field that a modify had left alone

**Open again over an undisplayed change,** where this fix [lost an update](a-merge-dropped-an-equal-modify.md).

It was a known issue with a test, and the journal does not say who found it. It came with [the clash of a `modify` over an undisplayed change](../decisions/what-a-write-was-made-from.md).

**How it showed.** Ann displayed a bore of 65, and Bob made it 200. Her `modify` renamed the pipe, and Bob made the bore 300. `merge` asked about the bore, and keeping hers stored 200.

**Cause.** One list of versions answered two questions: which fields has the colleague changed behind the user's back, and which has the session changed? The first needs every version since the display. For the second, a field counted as changed if it differed from any of them, as it must for a plain `put`. An edit did not record that it was a `modify`.

**Fix.** It records which objects it wrote only by `modify` or `put(ref, from, to)`. If that holds for all unsaved writes of an object, the session's changes are the differences from the one value that they replaced. The colleague's changes count as before, so a `modify` that sets an undisplayed field is still asked about.

The same rule mends two more ways to that question: an earlier edit that only looked at an older version, and more than 100 undisplayed versions.

| where to store it | verdict |
|---|---|
| A new field, in format 3 of a step | 0.7.0 could no longer open an alternative in which a newer client had made any `modify` |
| A new constant in `madeFrom` | 0.7.0 would ask about every field. And it cannot mark a write over the displayed version, which the earlier look needs |
| **Positions after the numbers in `replaced`** | Chosen. 0.7.0 never looks past the last write, and merges as it did. If it drops them, the edit counts as a plain `put` |

**Cost.** A byte or two for each such write in a file or an alternative. Edits that 0.7.0 stored are merged as before.
A `modify` that stores just the colleague's undisplayed value in a field has not changed it, so there is no question. It still clashes, and the merge ends as if it had been saved right after that commit.

**What stays.** A plain `put` does not say what it was made from, so it is asked about each field in which the versions differ. `resolve` with a function still has no certain base over an undisplayed change.

**Tests.** `UnseenModifyTest.aMergeLeavesAFieldThatOnlyTheColleagueChanged`, in memory, in a reopened file and in a reopened alternative, and the four tests after it. `MergeModelTest` used to excuse a question about any field that was undisplayed at a `modify`. It now demands that the session has changed it.
