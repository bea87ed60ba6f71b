# A `Document`'s put swapped a set for a list inside an element

**Found by** an independent model tester. The put was committed, and the class that declares the set could no longer change the object without `force`.

**Cause.** `RoundTrip.changeOfKind` stopped at the first array.

**Fix.** All elements of an array share one place, as they share one declared type. An array is refused if the stored value has arrays in its place, but none of its kind.
Pairing elements by their index would have missed a swap in an added element, and refused the reordering of a mixed list.

**Cost.** A walk over the elements of both values.

**Test.** `test_classes.py`, `test_a_document_keeps_the_sets_and_lists_inside_elements`.

## Where one place held both kinds

That fix left either kind free to become the other there. A class can declare such a place only as a map whose keys and values differ, such as `Map<Set<A>, List<B>>`, since each pair is stored as an array.

**Fix,** in `ArrayPlace`. Where a set's elements are all pairs and mix the kinds, keys and values get a place each. In any other mixed place, which only a `Document` can have made, a write is refused if it gains one kind while it loses the other: among the arrays with the same elements, or in all.

**Turned down.** Two places for every pair: a set of lists that happen to have two elements would be checked less. Going by the index: a mixed list could not be reordered.

**Cost.** Replacing a set by an unrelated list in a mixed list takes `force`, or two puts. A new key of a map with text keys is still unchecked, since a `Document` cannot tell that map from a record.

**Test.** `test_a_document_keeps_a_set_that_stands_beside_a_list`.
