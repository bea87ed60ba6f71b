# A switch-over was refused while `status` was healthy

**Found by** the random simulation, on seed 3570. The drill of the second site met the same refusal once, on overloaded cores, and that run was not traced.

**Cause.** `status` goes by what the mirrors have logged, and a switch-over by what they have stored. Just after a cut link has healed, the first is up to date a moment before the second.

**Wrong guess.** The simulated operator was meant to try five times, and catches an exception that the client never throws. Mending that would have hidden what a real operator meets, so it is as it was.

**Fix.** For 4 s the refusal is a passing one, which the client repeats by itself. No commit is held meanwhile.

**Cost.** A site that really is behind is reported 4 s later.

**Test.** `InterruptedSwitchOverTest.aSwitchOverWaitsForMirrorsThatAreAMomentBehind`.
