# A distant update held a reservation for four times its limit

**Found by** a model review of the code. Traces of `HotObjectTest` later showed it: readers that expected 80 ms had limits of 650 ms.

**Cause.** A slow holder gets four times its limit until a quick request waits for it. The longer limit went by the client's claim to be slow, but taking it back went by the leader's verdict.
The leader rejects a claim of at most twice the usual reader's length, and such a holder kept the longer limit whoever waited.

**Fix.** Both go by the leader's verdict.

**Cost.** Such an update loses its reservation at the limit that it asked for, and may then run again.

**Test.** `ReservationsTest.oneThatClaimsToBeSlowAndIsNotHoldsOnlyForItsLimit` fails without the fix.
