# A stored nested field moved to a neighbour

**Found by** an independent model tester, before any release had it.

**How it showed.** Two ports each got a larger bore, so that the first had the bore that the second had before. The first lost its stored rating, which equalled the writer's default. A program with another default then read another rating. Java and Python both did it.

**Cause.** The fix for [nested defaults](nested-default-is-stored-unasked.md) pooled the parts of all changed elements and paired them by content.

**Fix.** A field stays absent only under the same field or map key, or in an unchanged element. An element counts as unchanged if its value occurs as often as before. In a list that both gains and loses values, it must also keep its index. Every other record stores all its fields.

**Cost.** A changed element or a renamed entry stores its defaults, after which an older program without `UnknownFields` cannot change the object. [Most of that is fixed since](a-default-was-stored-though-nobody-set-it.md). Two elements that exchange all their values count as moved. Java now compares flat elements too, which was not timed.

**Test.** "an element that gets its neighbour's value keeps its field" in `typed-rules.txt`, for both languages, and `test_a_stored_field_does_not_move_to_a_neighbour`. Each failed before the fix.
