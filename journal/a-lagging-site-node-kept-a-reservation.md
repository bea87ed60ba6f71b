# A lagging site node kept a reservation

**Still open.** The bound below was [undone](an-office-left-a-sound-site-node.md), and the test is expected to fail.

**Found by** an independent model review.

**How it showed.** A writer at the head office waited 4.7 s in the simulation, for a distant update whose grant was waiting for its site node.

**Cause.** The workstation renewed the reservation through all of the 4 s that it gives a site node.

**Attempt.** While a client has or awaits a reservation, a call waits for the site node only as long as a reservation's lease, 1 s. That covers a miss under the reservation too. The writer then waited 1.7 s, which includes the holder's new session and its commit.
Ending the renewals instead was not tried: the holder would lose its turn at each attempt for as long as the lag lasts.

**Cost.** A burst of over 1 s on the site node's connection sends the workstations that have reservations to the cluster.

**Test.** `SitesTest.aSiteNodeThatLagsKeepsAReservationForAboutItsLease` failed before the fix. Its first two versions passed without it, because the grant came before the lag had begun.
