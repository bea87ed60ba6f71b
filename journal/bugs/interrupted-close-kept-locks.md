# An interrupted `close` kept its locks

Part of K98. Found by an independent model tester. Colleagues waited until the locks expired. No data was lost.

**Cause.** The interrupt ended the wait for the release at once, and the connection closed before that had left. `close` also passed over releases that were waiting to be repeated.

**Fix.** A release sets the interrupt aside for up to a second. `close` sends the unconfirmed ones again. At first a second `close` did so too, and threw: the simulation found that.

**Test.** `CommitGuardsTest.anInterruptedThreadStillReleasesLocksAsItCloses`.

**Cost.** An interrupted thread may take a second to close a checkout.
