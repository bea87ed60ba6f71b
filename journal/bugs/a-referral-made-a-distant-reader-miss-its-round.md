# A referral made a distant reader miss its round

**Found by** `DeckPlanTest.distantReadersGoInRounds`, which failed on 10 of 60 seeds. A few reruns outlasted their reservation, lost the plan, and lengthened the round and the pause for all.

**How it was traced.** Each of them held for 580 ms, where the others took 245. That is about the time limit and a round trip, so the first guess was a grant that waited for its own expiry.
The client's messages showed an `Open` at another gateway instead, just as the grant came.

**Cause.** A client does not follow a referral while it has a reservation, unless it queues to write a hot object. `Session.queuesToWrite` took any request with an object to write for that, so also one that only reads the plan and writes a part.

**Fix.** A request that names a reader's length does not count.

**Cost.** Such a client moves to its home once it has no reservation, which may be later.

**Test.** `DeckPlanTest.aDistantReaderFollowsNoReferralWhileItWaitsForItsRound` fails without the fix. The first script is unchanged, and passes on those 60 seeds.
