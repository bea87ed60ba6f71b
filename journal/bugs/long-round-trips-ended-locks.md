# Round trips of 4 s between nodes ended locks

**Found by** a model, as a lead from reading the code. A simulated test then showed it.

**How it showed.** When the links between nodes turned that slow, a client lost its lock, although it reached every gateway all the time. At 3 s it kept it.

**Cause.** Gateways [close their sessions](long-round-trips-closed-sessions.md) until they have learnt the new round trip, and opening one takes another. Only an open session's heartbeats were passed on, so the lease of 7 s ran out.

**Fix.** A gateway passes on a lock's renewal from a session that is not open yet, and a client in doubt sends one ahead of each attempt to open. The sequencer checks the holder's name, as before, and a holder's number is random, so no other database's lock is renewed.

**Test.** `SlowLinksTest.aLockIsKeptWhileSessionsCannotOpenAcrossLongRoundTrips`.

**Cost.** One more small message for each such attempt.
