# A gateway's crash held up a bulk commit's retry for 20 s (K21)

**Found by** the project's own journal, [flaky-tests.md](../measurements/flaky-tests.md).

**Cause.** Only the gateway took back the staged writes of a commit that had failed. After its crash they stayed until they expired, and took the room that the retry needed.

**Fix.** The request for credit names the transaction. Once the gateway has been silent for 3 s, a replica drops the writes if the ledger shows that transaction fenced, which its client brings about before it retries.

**Test.** `AbandonedCommitTest.theWritesOfAFencedCommitAreDroppedThoughItsGatewayHasCrashed`.

**Cost.** One more field in a message. The names are in memory only, so writes that a replica recovers from its own disk still wait to expire. So do those of a gateway that crashes
while it is itself resolving the commit.

The other half of K21, `putAll` on a clashing index, is not touched here.
