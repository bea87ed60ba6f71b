# A repeated save said that it was not saved

**Found by** an independent model tester. [An earlier fix of this release](session-calls-queued-past-their-timeout.md) had caused it.

**How it showed.** A save was in doubt, and a display learnt that it had committed. The link failed again, and the saver's repeat waited behind another call that timed out.
It threw `UnavailableException`, which means that nothing was saved. So did a repeat that was interrupted while it waited.

**Cause.** Both errors came before the call looked at the saves that were in doubt. They became `InDoubtException` only while the session itself did not know the outcome.

**Fix.** A repeat of a save that has committed does not ask the cluster. If a repeat fails before it is told of its save, it stays in doubt.

**Test.** `EditorTest.aRepeatThatWaitsBehindAnotherCallNeverDeniesItsSave`.

**Cost.** If the first save turns out lost while its repeat waits, the repeat can take two timeouts.
