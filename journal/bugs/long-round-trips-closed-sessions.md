# Round trips of 600 ms closed every session

**Found by** the simulation, while a test of locks on slow links was being written.

**How it showed.** With 600 ms round trips between all nodes, every update timed out, and no client could connect. With 450 ms each took a second.

**Cause.** A gateway probes for a read index, and closed its sessions once a probe had waited 0.5 s for a majority. On such links every probe does, at every gateway.

**Fix.** A probe is not late until it has also taken one and a half times the usual. Any quicker probe lowers the usual at once. It rises only with a probe that was sent while no session was open, and only as far as
the probe before took, so one that waited out a fault changes nothing. When links turn slow, sessions are therefore still closed at first.

**A wrong turn.** At first the usual was simply the quicker of the last two probes. On full links it then grew with the gateway's own queue, from 0.5 to 1 s, and `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` saw a node judged slow.

**Tests.** `SlowLinksTest.updatesCommitAcrossLongRoundTrips`, at 0.6, 1.2 and 2 s, and `aGatewayThatIsCutOffAfterLongRoundTripsSendsItsClientsAway`.

**Cost.** None while a read index takes under a third of a second. Beyond that, a gateway that is cut off keeps its clients longer: 0.9 s at round trips of 600 ms.
A single node behind such a link keeps its sessions too.
