# A paused gateway renewed a dead client's lock

**Found by** an independent model tester.

**How it showed.** The holder's node was paused for 5.5 s, and the holder died 1.2 s into the pause. A colleague could not write for over 10 s after that.

**Cause.** A heartbeat had lain in the paused node's socket. It renewed the lease from when it was read.

**Fix.** A gateway that has not run for 2 s closes its lock holders' sessions before it reads any call. Live holders connect again and renew. For the next 2 s it ignores renewals from sessions that are not open, whose connections may date from the pause too.
Dating a renewal back was not chosen: it would change a stored command, and a gateway cannot tell which heartbeats are old.

**What that missed.** A second tester paused the node before the holder's first lock, so the gateway did not know it for a holder. A session that has been through the pause is now also closed at its first word of a lock in those 2 s.

**Test.** `LocksTest.aHeartbeatThatWaitedAtAPausedGatewayDoesNotLengthenADeadClientsLock` and `aFirstLockThatWaitedAtAPausedGatewayDoesNotOutlastItsClient`.

**Cost.** A lock's holder that has stayed with such a gateway must reconnect. A heartbeat that the network itself delays by seconds still counts from its arrival: see `HeldUpHeartbeatRenewsLock` in the known issues.
Ignoring late renewals was not tried, since it would take locks from live holders on slow links.
