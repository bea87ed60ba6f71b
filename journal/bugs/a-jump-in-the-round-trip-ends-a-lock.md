# A jump in the round trip ends a live client's lock

[Fixed in 0.7.0](../decisions/a-client-keeps-its-place.md#a-jump-in-the-round-trip). 0.5.0 and 0.6.0 have it. The rest was written while it was open.

**Found by** an independent model tester, on real processes.

**How it shows.** A queue of 3.5 s on the holder's uplink was kept full for 10 s, by another program or by the holder's own upload. Nothing was dropped, new connections opened, and the worst round trip took 3.58 s.
Yet `isHeld` turned false and the commit got `LockedException`, though a client [keeps its locks](../../docs/guarantees.md) with round trips of under 5 s. With a queue of 2 s the lock was kept. Nothing wrong is committed.

**Cause.** The lease of 7 s [runs from a stamp](../decisions/leases-run-from-a-stamp.md), which the client gets in the answer to one heartbeat and repeats in the next. When the delay jumps to D, no answer comes for D, so all heartbeats of that time repeat the old stamp.
The first with a new stamp then takes another D to arrive. So the lease must cover 2D and the old stamp's age, which is about a second. The bound of 5 s was computed for a steady delay, where new stamps keep coming.

The simulation agrees. The lock survives a jump to 2.5 s, and is lost at jumps to 3, 3.5 and 4.5 s. It survives a delay that rises to 4.5 s by 0.1 s a second.

**What a fix needs.** None was tried: the bug was found too late for anybody to test a change to leases.

| option | what stands in its way |
|---|---|
| The client moves its stamp on by the time since it got it, as `Leases.onProgress` does during a download | A client that can send but hears nothing must still lose its lock within 10 s. Until an answer comes, it looks the same as a slow one. So the stamp may move on only by a bounded time, and that time adds to a deaf client's lease |
| Gateways send stamps to holders unasked | It helps only where the queue is on the uplink, and it is a new message |
| A longer lease | Twice 5 s and a stamp's age is more than the 10 s within which a dead client's lock must end |

**Tests.** `LocksTest.aLockOutlastsARoundTripThatJumpsToUnderFiveSeconds` is expected to fail. `aLockOutlastsARoundTripThatJumpsToTwoSeconds` is its control.
