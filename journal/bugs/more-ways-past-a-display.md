# More ways past a display

[A second independent model tester](../measurements/second-independent-test-of-editing.md) found holes in the fixes that followed the first. In each, an edit could replace a colleague's change with no clash.

| find | cause | fix |
|---|---|---|
| A redraw of one's own value let a redo pass over the colleague's | The display noted the version beneath the edit as shown | It notes it as given. The model of sessions had the same mistake, so its random runs passed |
| A checked put in a save's body, or in an edit that was redone for another object, hid a change from a later `modify` or deletion | "The user was asked" was inferred: from any redo, and from an object that no edit wrote | A redo that keeps an unseen change does not count as asked, and nor does an object that no edit wrote. The first fix missed a save by a copy of the file, which the tester showed |
| A session file without edits forgot its displays at a restore, and even those made after it | It cleared them at its next edit | It follows the restore at its next call, by the code that sessions in memory use |
| A cancelled or refused `resolve` did not count as a display | The note came after the function returned | `finally` |
| `merge` ended the clash of a later edit's nested read | It looked only at edits before the first write | It looks at all that do not write the object |
| `merge` took a colleague's revert for no change, after a discarded merge | A plain put was taken to come from the unsaved value, though a later version had been shown | That version is among its bases |
| A session that had forgotten old displays let a plain put through | An unsaved value was dated by the display's snapshot, when the version beneath it was no longer current | It is dated by that version |
| A key with an array inside got a new id at each redo | Only a bare array was refused | So is one in a record, a collection or a map |
| Python's `put(ref, old, new)` dropped an `append` to a list that `replace` had left in both values | The two values were equal there | A shared mutable field that differs from the stored one is refused |

**Not changed.** In Java only an array can be shared so. A program that changes one inside `from` has misstated its base, as the Javadoc says.
 `resolve` cannot refuse the same change by both sides when it has no base. Refusing every field in which the sides agree would refuse nearly every such call. The function is given null for the base, and the manual now says what that means.

**Turned down.** Counting an accepted clash as a display, which would delete the flag for "unasked". Discarding the redo or the merge could then not take the acceptance back.
A first fix noted in memory which writes a redo had accepted. A reopened file lost that, and the model showed the needless clashes.

**Cost.** After a redraw of an edit that clashes, a later plain put of that object has no base, so its merge asks about every field.

**Tests.** `HiddenChangesTest` and `MemorySessionRestoreTest`.
