# A constructor's copy shuffled a stored list

**Found by** an independent model tester, from reading the code. 0.3.0 has it too.

**How it showed.** One tool stored a `List`. Another read it as a `Set`, with `Set.copyOf` in its constructor, and changed only a name.
The list was committed in a random order. `Map.copyOf` did the same to a map.

**Cause.** The merge on bytes runs no constructor, so it took the new order for the program's change. The merge on trees saw that the
constructor had made the change, and so wrote it.

**Fix.** A write that has a set or map without a defined order goes to the merge on trees. There, a change by the constructor that is
only one of order is no change. A rebuilt element gets its order back as it gets its digits. An instance whose constructor has lost an order is remembered,
like one with unknown fields, so the order follows it.

**Wrong guesses.** The first fix missed the very instance being put back, which counted as a copy from elsewhere.
The second remembered no instances, to save heap, and another tester broke it by moving one. Sorting the result
afterwards was dropped, since it would pair elements by position.

**A new bug from the fix.** A third tester saw a set grow at each write, in a program that was the only tool. Its records held equal arrays, and so were
alike but not equal. The merge on trees, which such a program had seldom reached, took them for twins that a set shows as one. It now counts them.
Copied sets inside one another were also merged again at each level, and 200 levels filled the heap.

**Test.** `StoredOrderTest.aConstructorsCopyKeepsTheOrder...`, and `aSetThatHasAnOrderIsStoredInIt` for a deliberate change, and the two tests after it.

**Cost.** A write that changes a collection or nested record, in an object that has a `HashMap`, `Set.of` or the like, is merged on trees, which is slower:
2 to 9 times for 20,000 to 100,000 nested records, in single runs on a busy machine.
A record whose constructor makes such a copy keeps its stored bytes and 128 more in the cache.

**Still open** (`CopiedSetsLoseTheirOrders`). Two elements without a key that are both rebuilt may hold the same set in different orders.
Sorted sets refuse that. Here a refusal would also hit a single tool, whose own runs store equal sets in several orders.
Nor is the order kept of the sets in a list or map that changes, if a constructor copies each: the merge would have to be told which nodes have no order.
A fourth tester found that items which hold arrays have other hashes at each decoding, so their set never looks unchanged (`CopiedSetOfArraysIsShuffled`).
Marking the nodes that have no order, and writing their stored items in the stored order, should close these last two. That has not been tried.
