# A constructor's copy shuffled a stored list

**Found by** an independent model tester, from reading the code. 0.3.0 has it too.

**How it showed.** One tool stored a `List`. Another read it as a `Set`, with `Set.copyOf` in its constructor, and changed only a name.
The list was committed in a random order. `Map.copyOf` did the same to a map.

**Cause.** The merge on bytes runs no constructor, so it took the new order for the program's change. The merge on trees saw that the
constructor had made the change, and so wrote it.

**Fix.** A write that has a set or map without a defined order goes to the merge on trees. There, a change by the constructor that is
only one of order is no change. A rebuilt element gets its order back as it gets its digits.

**Wrong guesses.** The first fix missed the very instance being put back, which counted as a copy from elsewhere. Sorting the result
afterwards was dropped, since it would pair elements by position.

**Test.** `StoredOrderTest.aConstructorsCopyKeepsTheOrder...`, and `aSetThatHasAnOrderIsStoredInIt` for a deliberate change.

**Cost.** A write that changes a collection or nested record, in an object that has a `HashMap`, `Set.of` or the like, is merged on trees, which is slower.

**Still open** (`CopiedSetsLoseTheirOrders`). Two elements without a key, in a list that changes, may hold the same set in different orders.
Sorted sets refuse that. Here a refusal would also hit a single tool, whose own runs store equal sets in several orders.
Remembering each instance that such a constructor makes would close it, at a table entry for every record of all those tools.
A copy to another object has the constructor's order for the same reason.
