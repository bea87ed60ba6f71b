# A `Document`'s put swapped a set for a list inside an element

**Found by** an independent model tester. The put was committed, and the class that declares the set could no longer change the object without `force`.

**Cause.** `RoundTrip.changeOfKind` stopped at the first array.

**Fix.** All elements of an array share one place, as they share one declared type. An array is refused if the stored value has arrays in its place, but none of its kind.
Pairing elements by their index would have missed a swap in an added element, and refused the reordering of a mixed list.

**Cost.** A walk over the elements of both values. Where a place holds both sets and lists, either may become the other.

**Test.** `test_classes.py`, `test_a_document_keeps_the_sets_and_lists_inside_elements`.
