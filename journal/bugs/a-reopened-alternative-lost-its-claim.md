# A reopened alternative lost its claim

**Found by** an independent model tester. A user closed an alternative in one program while she opened it in another. In 63 of 180 overlaps the new session had no claim, and a colleague could drop her work.

**Cause.** All sessions of a name share one claim. Closing checked the head's token and then released. Opening claimed and then wrote its token. Either pair could be split by the other.

**Fix.** A release now takes its ticket before it checks the token, and reads the present head, not a cached one. Opening takes the claim again after it has written its token.
So a release that saw the old token either comes before that second take, or is turned away by its ticket and checks again. A conditional release at the sequencer would need a new message, and this works with nodes of 0.5.0.

**Cost.** One more change of a claim when opening, and one more round trip when closing. If the opening turns a release away twice, that one has a turn which it does not use, and the next change of the claim waits up to 5 s. A closing client of 0.5.0 can still end the claim.

**Test.** `AlternativeClaimsTest` opens and closes at 80 offsets, on the simulation's clock.
