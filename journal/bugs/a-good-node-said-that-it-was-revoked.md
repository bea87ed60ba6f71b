# A good node said that it was revoked

**Found by** an independent model tester, in [the fix for unheard revocations](revocations-that-never-reached-a-log.md), before its release.

**How it showed.** A mistaken promotion at the same addresses was undone machine by machine. From then on, whenever the first of the old nodes had no leader, `status` got only "Node 1 is revoked" from it.

**Cause.** The promoted database had told it so. `LocalAdmin` disregarded that while the node had a leader, but never forgot it.

**Fix.** It forgets once it has a leader. A node that is in fact revoked gets none, and goes on asking.

**Test.** `RevocationWatchTest.aNodeThatHasHadALeaderSinceForgetsThatItWasCalledRevoked`.
