# Keeping a taken id redirected a reference from the display

**Found by** an independent model tester. Offline, an edit created a hanger for a pump that the display showed. A copy of the file had saved that pump, so the hanger got the pump's id.
`keepMine` moved both, and the saved hanger referred to itself.

**Cause.** The [earlier fix](keep-mine-redirected-a-committed-reference.md) judged the creating edit by the values that it read. A reference from a display is in none of them.

**Fix.** `TakenIds` no longer searches those values. It takes the newest commit that any display, or any edit up to the last that mentions the ids, can have seen, and moves the ids only if the history shows them unused then.
The edits' snapshots alone looked sufficient, but by the code an offline edit that reads a cold page goes back behind an earlier display.

**Cost.** `keepMine` refuses more often, with all edits kept: when that commit has left the history, when the display's record has overflowed, and when a display has shown the copy's save or anything newer.
The last holds even for a display after the edits, since the file does not store their order. The user must then discard the edit and make it again. No format changes.

**Tests.** `SessionCopiesTest.aReferenceTakenFromTheDisplayIsNotMoved` and `aTakenIdIsNotMovedOnceADisplayHasShownTheCopysSave`. No test has an expired history or a cold page.
