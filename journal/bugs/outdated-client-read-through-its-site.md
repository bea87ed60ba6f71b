# An outdated client read through its site node

**Found by** a model review of the code. It was a known issue of 0.5.0.

**How it showed.** By reading: a client below the oldest allowed release kept its site node while it had a call in flight. It was not shown with real processes.

**Cause.** Its session stays open for that call, and a site node serves a client whose session is open.

**Fix.** The gateway tells such a session at once that there are no site nodes. Clients of 0.5.0 understand that message.

**Cost and limits.** None.

**Test.** `UpgradeGuardsTest.anOutdatedClientLosesItsSiteNodeThoughACommitIsInFlight`.
