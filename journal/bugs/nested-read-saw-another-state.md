# A nested read saw a later state than the run around it

**Found by** an independent model tester's [record check](../measurements/record-check.md).

**How it showed.** A body read one object through its transaction and another through a nested `read`, and got the two sides of a colleague's commit. The run was discarded, but its code had seen a mix.
An edit runs only once, so it was kept and displayed until its save clashed.

**Cause.** The nested read was a transaction of its own, at its own snapshot. Only its read set was handed over, [at its end](nested-read-not-validated.md).

**Fix.** `NestedRead` is a view of the run itself, beneath its writes. It first moves the run to the present. A run that cannot move is lost, and goes on at its old snapshot.
A body that polls by nested reads would then never end, so the read throws once a lost run has taken longer than any reservation lasts. Handing over read sets, and checking them at the commit, is deleted.

**Wrong guess.** The read at first threw whenever it had shown a lost run a replaced value. An independent model tester showed that an update of 5 s over 240 busy objects then never committed:
each run was cut short, so the next reserved only a few objects more.

Letting it go on then let its exceptions out, since the run had seen all that was acknowledged before the update's call. An independent model tester found that too. Each nested read now raises what the run must have seen:
`NestedCallTest.noExceptionThatComesOfAStaleNestedReadLeavesAnUpdate` and the one after it.

An edit still let out an `AssertionError` or a checked exception, since `Editor.runBody` caught only `RuntimeException`. An independent model tester found that as well.
It now catches `Throwable`, as `Runner` does: `NestedCallTest.anErrorLeavesAnEditOnlyIfItsNestedReadWasCurrent`.

The fix also made `needsPin` use a field that is null while a transaction is being made, and the session's tick threw now and then. The field is now a number:
`ReadGuardsTest.aTransactionCanBeAskedForItsPinWhileItIsBeingMade`.

**Not taken.** A `read` in a `read` stays a transaction of its own, since the outer one may neither fail nor run a third time.

**Tests.** `NestedCallTest.noRunSeesOneStateThroughItsTransactionAndAnotherThroughANestedRead` and those after it. The simulation no longer excuses a mixed snapshot in a run that nests a read.

Twelve clients that kept two counters equal, reading them by nested reads, saw 25 to 49 mixes in 5 s before and none after.

**Cost.** A body that polls by nested reads takes 10 s to see the change. An update that reads a hot object that way does not run on deferred values.
