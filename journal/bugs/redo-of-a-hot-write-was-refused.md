# The redo of an edit that writes a hot object was refused again and again

Found by the project's own earlier testing, and listed as a known issue. In the simulation, an edit of a plan that changes 50 times a second took 24 tries.

**Cause.** After a clash, the next try reserved only the hot objects that it did not write.

**Fix.** It reserves the others for writing, and the save keeps that reservation. It now takes four tries at most.
Reserving them for reading gave 26 tries. Reserving for writing alone gave 47, since an update that writes a hot object gives up its reservation and queues anew.

**Cost.** Other writers wait for that try, as they do for a reader's. A try with a person in it still reserves nothing, and `redo` still refuses a list that is out of date.

**Test.** `SavesBesideThePlanTest.anEditThatWritesThePlanIsRedoneAndSavedWithinFourTries`.
