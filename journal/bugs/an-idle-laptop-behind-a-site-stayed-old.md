# An idle laptop behind a site node stayed old

**Found by** an independent model tester.

**How it showed.** A client with a cache file ran no transaction. After 40 s online its offline view still lacked a colleague's change.

**Cause.** An idle client gets its changes with the answers to its probes. Those go to the gateway, but behind a site node only that node's answers bring changes.

**Fix.** Such a client sends the site node a sync with each probe. Holding the probe's answer for the site node was not chosen, since a lagging site node would then count against the gateway.

**Cost.** One more call for each probe. The site node shares their read indexes.

**Test.** `SitesTest.anIdleLaptopsOfflineViewStaysCurrent`, in the simulation, failed before the fix.
