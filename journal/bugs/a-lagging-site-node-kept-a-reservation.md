# A lagging site node kept a reservation

**Found by** an independent model review.

**How it showed.** A writer at the head office waited 4.7 s in the simulation, for a distant update whose grant was waiting for its site node.

**Cause.** The workstation renewed the reservation through all of the 4 s that it gives a site node.

**What failed.** Leaving the site node after 1 s under a reservation [sent a whole office away](an-office-left-a-sound-site-node.md), and was undone.
Only ending the renewals starved the holder: behind a steady lag of 3 s, its update of a hot object lost every turn and threw `ConflictException`.

**Fix.** A reservation is not renewed once its grant has waited 250 ms for the site node, so it ends with its lease like a silent client's. The workstation stays, and commits all the same if nobody has written meanwhile.
It leaves only when one update asks for a third reservation after two have lapsed in this way. So those who merely wait behind a colleague's meshes do not leave.

**Cost.** That update behind a lag of 3 s takes 19 s in the simulation, where it took 12 s.

**Tests.** `SitesTest.aSiteNodeThatLagsKeepsAReservationForAboutItsLease` failed before the fix. Its first two versions passed without it, because the grant came before the lag had begun.
`anUpdateOfAHotObjectCommitsThoughItsSiteNodeKeepsLagging` and `anOfficeThatOpensTheSameMeshesAtOnceStaysWithItsSiteNode` guard against the two failed ways.
