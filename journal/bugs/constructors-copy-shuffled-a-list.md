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

**What that left.** Two rebuilt elements without a key that held one set in different orders got a random one. So did the sets in a list or map that changed, a set that
itself changed, and a set whose items hold arrays, which have other hashes at each decoding. Independent model testers found these.

**The second fix** has two parts. A read remembers the stored order for the very set or map that the constructor made (`ChanceOrder`). `Set.copyOf` of such a set is that set, so
the order follows it into any record, and is in the bytes before any merge. Any other set without an order is marked in the written tree (`Unordered`), and gets the order of the
stored one that it is paired with, or else equals, or else stands in the place of. New items go last. The merge then sees what it would of a `LinkedHashSet`, and `Inventory` lost its shuffles.

Ordering by position alone, at each level again, undid what an equal set had settled. A fuzzer of orders showed it. The reversed view of a `LinkedHashSet` reports no order, and was
taken for chance. An `EnumSet` reports none either, so a set whose old items are in order is left as it is.

**Its tests** are the seven from `StoredOrderTest.rebuiltElementsKeepTheOrdersOfTheCopies...` on. **It costs** 128 bytes for each copied set or map in the cache, and 8 for each item.
A write with a `HashSet` or `HashMap` that the program built is now merged on trees even if the types hold the object exactly.
For 20,000 nested records with a set each, on a busy machine: rebuilding them with new `HashSet`s went from 0.15 to 1 s, and around their `Set.copyOf` sets from 1.3 to 0.17 s. A rename of their holder went from 0.3 to 0.5 s.

**Still open** (`CopiedSetsLoseTheirOrders`). `new HashSet<>(set)` makes an instance that nothing links to the old one. If records without a key are rebuilt with it and also change places, and
their sets have items in common, a set can get the other's order. The write is call for call that of records which stayed in place and were edited otherwise.
A refusal would also hit a single tool, whose own runs store equal sets in several orders.
