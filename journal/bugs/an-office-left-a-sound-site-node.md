# An office left a sound site node

**Found by** an independent model tester of the [bound on a miss's wait](a-miss-waited-for-a-lagging-site-node.md). No release had that bound.

**How it showed.** Twenty workstations read the same 16 MiB through a sound site node, on a shared link of 20 Mbit/s. All left it, and all timed out after 30 s, with 71 MiB sent over the link.

**Cause.** A workstation left when a fetch had waited 4 s. It cannot tell a lagging site node from a full link that both share. Those who wait for the same pages leave together, and each then fetches its own copy.
The [bound of 1 s under a reservation](a-lagging-site-node-kept-a-reservation.md) did the same in the simulation, at a rate at which plain reads stayed.

**Fix.** Both bounds are undone. The older bound of 4 s on syncs and refreshes stays.

**Not chosen,** by reasoning: keeping the 1 s for syncs and refreshes alone. One value of 4 MiB holds that link for 1.7 s, so a colleague's read would send away everyone who awaits a grant. A longer bound on fetches only moves the stampede to a slower link.

**Cost.** The two older bugs were open again, and the miss still is. They need a site node that lags, where this one took only plain use.

**Test.** `SitesTest.anOfficeThatOpensTheSameMeshesAtOnceStaysWithItsSiteNode` failed before the undo, with and without reservations. At 20 Mbit/s only the case with reservations failed, so it runs at 10.
The simulation's connections do not share a link, so the test counts the fetches that go past the site node, and not timeouts.

**Reruns.** The tester's program passed three times of three, in about 7 s and with 16 MiB on the link. Ten workstations that started 0.5 s apart passed once each at 20 and 10 Mbit/s, and with 8 MiB at 5.
