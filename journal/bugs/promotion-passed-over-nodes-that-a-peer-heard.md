# A promotion passed over nodes that a peer heard

**Found by** an independent model tester.

**How it showed.** The operator's machine reached one of three healthy nodes. `promote --unreached-are-gone` retired that one, and both databases took commits.

**Cause.** The command went only by what it could reach itself.

**Fix.** Before it takes the operator's word, it asks each node reached whom that hears, and refuses if any is a missing member. The status has always said so, so no message changes.

**Cost.** A node counts as heard for 5 s after it stops. So the command waits up to 10 s for silence before it refuses.

**Test.** `PromotionGapsTest.noWordPassesOverANodeThatItsPeersHear`.
