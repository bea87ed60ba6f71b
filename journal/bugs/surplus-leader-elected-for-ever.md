# A leader that had to give up its vote was elected again for ever

**Found by** the simulation, after other changes had shifted its timing. Nothing committed for the rest of the run.

**Cause.** A leader that is the surplus voter stepped down and left the election to the others. With two of six voters still rejoining, they needed its vote.
It had stepped down with an entry that it had sent to nobody, so it refused them, won again, and stepped down again before the two were admitted.

**Fix.** It steps down only if the others can elect without it. Otherwise it hands over to one that has been sent its whole log.

**Test.** Only the simulation's seed 1322 at the commit where it showed. There is no scripted test.

**Cost.** None.
