# A merge was given a guessed base

**Replaced.** [The library now merges by stored field](../decisions/merges-by-stored-field.md).

**Found by** an independent model tester and `SessionModelTest`, after [the last fix](a-merge-by-field-undid-a-colleagues-change.md).

**How it showed.** Ada displayed a length of 1, and Bo made it 3. If her edit read 3 and stored 1, the base had 1, so a merge by field dropped her change.
If it stored 13, the base had 1 too, so a merge that adds both sides' changes counted Bo's twice.

**Cause.** The base was put together from several versions, field by field. But the library sees the same calls whether a value is computed from the display or from the read, and the two need different bases.

**Fix** (`MergeBase`). The base is always a stored version: the latest that the edit can have used. It is given only if mine has everything in which that differs from the session's earlier versions. Otherwise it is null.

Release 0.5.0 documented a null base, but its manual never showed one. So:
- A merge that ignores the base, or handles null, works as before.
- One that dereferences it is refused with advice, and the session is unchanged.
- Null also means "absent", so beside an absent side it would make that side look unchanged. Deletions and entries cannot be added up, so any source that differs from both sides serves as their base.
  If there is none, the function is given theirs as the base, and is refused if it returns mine. `keepMine` still keeps an entry.

**Turned down.** Refusing before the merge is called: a reopened edit cannot be redone, so it could only be discarded, even by a program that asks its user.
Always giving what was read: that undoes a colleague's change if the body only checked the object. Comparing plain bytes by position: "25" would seem made from "20" rather than from "10".

**Cost.** More bases are null, all for edits over a version that was not displayed. That includes a body that reads the object and then stores a value from the display, since it cannot be told from one that sets a field back.

**Open.** An independent model tester showed a lost change where a value from the display happens to equal the one that was read. Ada displays a length of 1, and Bo makes it 2.

| Ada's body | reads | stores | right base |
|---|---|---|---|
| Widens what it reads | (50, 2) | (80, 2) | (50, 2) |
| Checks that the pipe exists, widens it, and adds 1 to the displayed length | (50, 2) | (80, 2) | (50, 1) |

The library sees the same calls and bytes. The first must have what it read as its base, so the second gets that too, and a merge that adds both changes drops Ada's. A null base for both would refuse every merge after an ordinary `modify` of an undisplayed version.
`MergeBaseTest` has the pair, of which the second is expected to fail.

**A second model review** confirmed that the pair cannot be told apart. Both edits clash already, so the only safer answer is a null base for both.
That would refuse the manual's merge by field after any `modify` of an undisplayed version, which 0.5.0 merges rightly if the colleague committed once. A merge that chooses by field also loses nothing here: it ends as if Ada had saved just before Bo's next commit. Only one that adds is wrong.

The likeliest case is not like the pair, though. If both add 1 to a count, and Ada changes nothing else, she stores just what she read. No ordinary `modify` does that on purpose, so such an edit now has a null base.
That closes the case for plain bytes altogether. It costs a base to an edit that happens to store a colleague's undisplayed value unchanged.

**Tests.** `MergeBaseTest`, and `SessionModelTest.checkBase`, which excuses no seed, and a null base only by a value that the session read, displayed, or displayed an edit of.
