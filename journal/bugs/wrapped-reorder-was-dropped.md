# A write's new order was dropped

**Found by** an independent model tester. [An earlier fix of this release](constructors-copy-shuffled-a-list.md) had caused it.

**How it showed.** A record wrapped its arguments with `Collections.unmodifiableSet` and `unmodifiableMap`, and was given `set.reversed()` and `map.descendingMap()`.
The write was acknowledged, and the old order stayed.

**Cause.** `ChanceOrder` took a collection for unordered unless it reported an order. These views report none, and the wrapper hides their class.

**Fix.** Only what is known to have no order counts as unordered: the JDK's hash sets and maps, also inside its wrappers, and those of `Set.of`, `Map.of` and `copyOf`.
An `EnumSet` now counts as ordered, so the exception that the merge had for it is gone.
A first version let a constructor's `EnumSet` sort another tool's list. A copy in another order now counts as something that the record does not hold.

**Tests.** `StoredOrderTest.aWrappedViewIsAnOrder`, and `aWrappedHashSetOrMapIsNoOrder` and `aConstructorsEnumSetLeavesTheStoredOrder` for the other side.

**Cost.** Another library's hash set, or a wrapper around the set of `Set.copyOf`, cannot be told from an ordered one. It is written in the order in which it iterates, as in 0.3.0,
which can replace the order that another tool stored. `HiddenCopiesShuffleLists` in `rigs/known-bugs` shows that.
