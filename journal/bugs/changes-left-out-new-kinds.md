# A commit's changes leave out the kinds that read as a fallback

**Found by** an independent model tester. It is still open.

**How it shows.** `changes(n, Equipment.class)` lacks a valve that `get` reads as the `@Fallback`.

**Cause.** `ObjectCodec.isTypeOf` knows only the declared names, and an object does not name its sealed interface.

**A fix that was undone.** It listed each object of an unknown kind that had one of the fallback's fields, or any object if the fallback had none.
A second tester then got invoices listed as equipment, with one version of one program. That is a wrong answer in plainer use than the first.
Any rule by fields has it, since an invoice and a valve may both have a tag. Only storing each object's interfaces would tell them apart, and not for what is stored already.

**An error in place of silence** was considered too. To the older tool a valve and an invoice are both a name that the interface lacks, so it would be thrown for every commit that also has an invoice.
Asking whether the program has a class of that name would load classes by stored names, or depend on which types it has used so far.

**A second fix that was undone.** Each new object named its sealed interfaces that have a `@Fallback`, in a stored entry `@interfaces`. That only narrowed the bug: objects of earlier releases,
and of a tool whose interface has no fallback, have no entry. A third tester then got `Invoice.Event` objects listed as `Order.Event`, in one program, since the names were simple ones.
And an older tool's copy of an unknown kind named the fallback's interfaces in place of its own. Qualified names would hide objects again once an interface moves to another package or class.
No release has stored the entry.

**Tests.** `FallbackTest.aCommitsChangesLeaveOutAStrangerThatWouldReadAsTheFallback` and `aCommitsChangesLeaveOutAnotherInterfaceOfTheSameName`. `ChangesOmitNewKinds` in `rigs/known-bugs` shows the bug.
