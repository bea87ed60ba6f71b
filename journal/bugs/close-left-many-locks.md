# Closing left many locks standing

L46. Found by an independent model tester, and the flood of releases by reading.

**How it showed.** A program with 20,000 checkouts closed its connection. Colleagues were locked out until the lease ended.

**Cause.** `close` released them one round trip at a time, within one second in all. Beside it, unconfirmed releases were all repeated at once, past the limit on calls in flight, so that the gateway would refuse the client's other calls.

**Fix.** One call ends all of a client's locks, and any that is still on its way. Unconfirmed releases are repeated 128 at a time.

**Tests.** `LocksTest.closingReleasesAllCheckoutsInOneCall` and the client's `CommitGuardsTest.repeatedReleasesLeaveRoomForOtherCalls`.

**Cost.** None.
