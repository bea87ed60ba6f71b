# Round trips of 600 ms closed every session

**Found by** the simulation, while a test of locks on slow links was being written.

**How it showed.** With 600 ms round trips between all nodes, every update timed out, and no client could connect. With 450 ms each took a second.

**Cause.** A gateway probes for a read index, and closed its sessions once a probe had waited 0.5 s for a majority. On such links every probe does, at every gateway.

**Fix.** A probe is not late until it has also taken one and a half times as long as the quicker of the last two. One probe that waited out a fault therefore changes nothing, and one prompt probe restores the usual limit.
Sessions are still closed while the first two slow probes are under way.

**Tests.** `SlowLinksTest.updatesCommitAcrossLongRoundTrips`, at 0.6, 1.2 and 2 s, and `aGatewayThatIsCutOffAfterLongRoundTripsSendsItsClientsAway`.

**Cost.** None while a read index takes under a third of a second. Beyond that, a gateway that is cut off keeps its clients longer: 0.9 s at round trips of 600 ms.
A single node behind such a link no longer closes its sessions either.
