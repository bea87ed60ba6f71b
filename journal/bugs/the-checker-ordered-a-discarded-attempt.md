# The torture checker demanded an order that is not promised

**Replaced** by [a checker that excuses only deferred reads](the-checker-excused-more-than-deferred-reads.md). It reported a `STALE_READ` in two seeds of [the final record](../measurements/the-record-of-the-final-code.md#torture), and then failed `TortureTest` in a full run of the tests, at `58393d22`.

Each cycle ran through a discarded attempt. That had read the value of a deferred commit, which was not yet acknowledged. A transaction that began just afterwards was ordered before the deferred commit.
The guarantees allow this, and did in 0.6.0: a transaction sees every commit that was *acknowledged* before it began, and a discarded attempt may see deferred values. An independent model tester traced the first two cycles, and the lead the third.

The checker treated the end of a discarded attempt like an acknowledgement. Now a discarded attempt *of an update* binds others once the commits that it read have been acknowledged, provided that those, and the ones that they read or replaced, had begun by its end.

**A first form was refused** by an independent model reviewer, who agreed that the failing record breaks no promise. It lacked that proviso, so it missed a read from the future and a dirty read. It also covered offline views. A second reviewer found that the next form missed an overwrite of a later commit, and accepted it on condition that this was mended, which it is. All four are cases of `CheckerTest`.

**The checker still demands less than it did in that one case.** It cannot tell a deferred commit from another that has begun and is not yet acknowledged.
