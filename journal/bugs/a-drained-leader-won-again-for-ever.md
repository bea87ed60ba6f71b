# A drained leader was elected again for ever

**Found by** the simulation, in 2 of 14,000 seeds. Nothing committed for the rest of the run.

**Cause.** A leader that must give up its vote stepped down and waited 2 s before it stood again. After a few short terms the others' timeouts had doubled past that, so it won again and stepped down again. Each such term doubled them further.

**Fix.** It invites a successor as it steps down, and its wait grows with the timeouts.

**Test.** `DrainedLeaderTest`.

**Cost.** None.
