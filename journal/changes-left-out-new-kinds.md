# A commit's changes leave out the kinds that read as a fallback

**Found by** an independent model tester. It is fixed for new objects, and open for those that do not name their interface.

**How it shows.** `changes(n, Equipment.class)` lacks a valve that `get` reads as the `@Fallback`.

**Cause.** `ObjectCodec.isTypeOf` knows only the declared names, and an object did not name its sealed interface.

**A fix that was undone.** It listed each object of an unknown kind that had one of the fallback's fields, or any object if the fallback had none.
A second tester then got invoices listed as equipment, with one version of one program. That is a wrong answer in plainer use than the first.
Any rule by fields has it, since an invoice and a valve may both have a tag. Only storing each object's interfaces would tell them apart, and not for what is stored already.

**An error in place of silence** was considered too. To the older tool a valve and an invoice are both a name that the interface lacks, so it would be thrown for every commit that also has an invoice.
Asking whether the program has a class of that name would load classes by stored names, or depend on which types it has used so far.

**Fix.** A new object names those of its sealed interfaces that have a `@Fallback`, in the entry `@interfaces` (`Interfaces`). `changes` lists an object of an unknown kind if it names the interface asked for.
Every write keeps the entry, and so do exports. It is no unknown field, so it refuses no write and does not follow an instance into another object's field.

**What stays.** An object without the entry is byte for byte what a record of that name outside the interface stores, so no reader can tell. Those are the objects of earlier releases, and of a tool
whose interface has no fallback. Naming every sealed interface would close the second case. It would also change the stored form and the exports of programs that never asked for unknown kinds.

**Cost.** About 15 bytes and the name in each such object, which is created by way of a tree. The interface's name is now a stored name.

**Tests.** `FallbackTest.aCommitsChangesListTheKindsThatALaterVersionHasAdded` and `theInterfacesThatAnObjectNamesAreNoUnknownField`. `FallbackTest.aCommitsChangesLeaveOutAStrangerThatWouldReadAsTheFallback`. `ChangesOmitNewKinds` in `rigs/known-bugs` shows what stays.
