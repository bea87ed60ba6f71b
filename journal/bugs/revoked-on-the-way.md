# A revoked name's requests were still carried out

**Found by** an independent model tester. A program renewed its claim in a loop while an admin revoked its name. The claim was back
afterwards, for 90 days, and nobody could release it. Reading the code for siblings gave the rest.

| what | cause | fix |
|---|---|---|
| Claims, locks, parked commits and admin calls passed a revocation | Only the gateway checked, and its feed is behind the sequencer | The sequencer checks each request, and a parked commit again when it wakes. Renewals of locks are ignored |
| A restarted node took `vouch` from a revoked admin, and heard a revoked node | It applies nothing past its checkpoint until there is a leader, which is just when `vouch` is used | A revocation starts a checkpoint. `vouch` also looks through the unapplied log |
| A refused `vouch` on an empty disk overwrote the node's note of the voters | The note was written before the check | The check comes first |
| A revoked node stayed a voter, so a restart of all nodes waited for it | Nothing told the placer | It loses its vote at once, and counts as dead for its replicas |
| Revoking the second of three nodes stopped the cluster for ever | No check | A revocation that would leave a group without a majority is refused |

A revoked name may still resolve its own commits. Its gateway does that for it, to drop the staged writes.

The lead was that a wiped node accepts a revoked admin's `vouch`. It does not, since an empty disk takes none. A node that was away at the
revocation cannot know of it, and until it has caught up it answers `status` and `vouch` for that name.

**Test.** `AccessGuardsTest`. **Cost.** One lookup for each request, and a checkpoint for each revocation.
