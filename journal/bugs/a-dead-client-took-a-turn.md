# A dead client took a turn on a claim

**Found by** a model review of the journal, where [it was a stated cost](claims-that-waited.md). A dead process's late request delayed the next change to that claim by 5 s.

**Cause.** Every client whose ticket was overtaken got the next turn.

**Fix.** It gets the turn only when it is overtaken again with a ticket from after the first time, which shows that it is alive.

**Cost.** A distant client that is being overtaken needs three tries in place of two. One that dies just after its second still wastes a turn.

**Test.** `ClaimsTest.aDeadClientsLateChangeTakesNobodysTurn`.
