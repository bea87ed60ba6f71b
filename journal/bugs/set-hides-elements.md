# A sorted set hid an element, and the next edit deleted it (K57)

**Found by** an independent model tester. The same with a record's own `equals` was found by reading the code while fixing it.

**How it showed.** Two stored stiffeners tied in an older tool's order. The tool read one, added a third, and the hidden one was gone.

**Cause.** `CollectionBinding` put the elements into a `TreeSet` or a `LinkedHashSet`, and did not look at what these dropped.

**Fix.** A set that comes out smaller than the stored list is read only if each dropped element has the same fields as the one that stands for it.
Otherwise the read throws `WrongTypeException` with the field's name, as it does for two keys of a map that read alike.

**Test.** `FaithfulWritesTest.aSetDoesNotHideAnElementThatDiffersFromTheOthers`.

**Cost.** A program that read such a set in part must declare a `List`, or an order that tells the elements apart.
