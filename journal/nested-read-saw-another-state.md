# A nested read saw a later state than the run around it

**Found by** an independent model tester's [record check](record-check.md).

**How it showed.** A body read one object through its transaction and another through a nested `read`, and got the two sides of a colleague's commit. The run was discarded, but its code had seen a mix.
An edit runs only once, so it was kept and displayed until its save clashed.

**Cause.** The nested read was a transaction of its own, at its own snapshot. Only its read set was handed over, [at its end](nested-read-not-validated.md).

**Fix.** `NestedRead` is a view of the run itself, beneath its writes. It first moves the run to the present. If the run cannot move and the view has read something that is no longer current,
no answer is both fresh and consistent, so it throws and the run is lost. Handing over read sets, and checking them at the commit, is deleted.

**Not taken.** Showing the old value to a run that is lost anyway: a body that polls by nested reads would never end. Throwing whenever the run is lost: a long body would then learn what to reserve one object at a time.
A `read` in a `read` stays a transaction of its own, since the outer one may neither fail nor run a third time.

**Tests.** `NestedCallTest.noRunSeesOneStateThroughItsTransactionAndAnotherThroughANestedRead` and the seven after it. The simulation no longer excuses a mixed snapshot in a run that nests a read.

Twelve clients that kept two counters equal, reading them by nested reads, saw 25 to 49 mixes in 5 s before and none after. The most attempts of an update went from 3 to 4.

**Cost.** An edit can throw `ConflictException` from a nested read. An update whose nested reads meet many busy objects, one after another, takes more attempts. One that reads a hot object that way does not run on deferred values.
