# A client of 0.5.0 locked an alternative's owner out

**Found by** an independent model tester. A client of 0.5.0 tried to open an alternative that 0.6.0 had written to. It was refused, and kept the claim for 30 days.

**Cause.** 0.5.0 becomes the writer before it reads the steps, and does not let go if it cannot.

**Fix.** Its tokens are odd, and those of 0.6.0 now even. An odd token over steps that 0.5.0 cannot read proves that its writer has no session. Whoever opens the alternative next gives it a new head.
A new format for the directory was turned down: it would shut 0.5.0 out of its own alternatives during a rolling upgrade.

**Cost.** The old head stays as a small unused object, and its claim is listed until it ends. Until somebody has opened the alternative, a drop is still refused.

**Test.** `BookkeepingTest.anEarlierReleaseThatCouldNotReadTheStepsLocksNobodyOut`.
