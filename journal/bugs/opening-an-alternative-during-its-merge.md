# Opening an alternative during its merge threw

**Found by** an independent model tester. Once in 26,584 merges under faults, a designer was told that its alternative "has been merged or dropped". That run kept no stack trace.

**Cause.** Opening finds the head, claims it and writes its token, in three steps. A merge that lands after the first makes the third throw just that message. In that run the merge can have been the designer's own save,
which was in doubt and held up in the network: a third of such saves were followed by opening the alternative again. This shows that the race gives the error, and cannot prove that it gave that one.

The worse reading was a save that threw `UnavailableException` and had committed. Reading `Saver` and `SaveOutcomes` showed no such path: once a save is in doubt, every later error is reported as a doubt until the outcome is told.

**Fix.** If the head is gone, opening releases the claim and starts again, and so begins a new alternative, as it would a moment later.

**Cost.** None known.

**Test.** `AlternativeClaimsTest.openingDuringAMergeTakesTheAlternativeOverOrBeginsANewOne`.
