# A clock that was set beside two dead nodes won

**Found by** an independent model tester.

**How it showed.** Two nodes of four were dead. The leader's clock was then set an hour ahead, and so were all its commits.

**Cause.** Unless most readings were fresh, a node used its own clock, if that had not been outvoted before. Two of four is not most, so the live peer was never asked.

**Fix.** [The rule for silent clocks](a-restart-adopted-two-wrong-clocks.md). If all the clocks that a node hears may be wrong, it goes on from the time that enough of them last agreed on.

**Tests.** `aClockThatIsSetBesideTwoDeadNodesOfFourLoses` and `twoClocksOfFourThatAreMendedCountThoughTheOthersDiedWrong` in `ClusterClockTest`, and `ClusterClockModelTest`. They fail without the fix.

**Cost.** A leader that hears fewer than half of the clocks cannot tell one that is mended from one that goes wrong. If most were wrong before, or its machine was suspended, its time stays wrong until it hears more of them or restarts.
