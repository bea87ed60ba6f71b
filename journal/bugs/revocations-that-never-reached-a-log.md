# Revocations that never reached a log

**Partly replaced** by [who cannot know, refuses](../decisions/who-cannot-know-refuses.md). The last two sections no longer hold: a node need not answer in both runs.

**Found by** the models that fixed [a revoked node's status](a-revoked-node-showed-its-status.md) and [a revoked name in a rehearsal](a-revoked-name-read-a-rehearsal.md). Both remainders were known issues.

**How it showed.** A node that was revoked while it was down showed its status to a name that was revoked later. A rehearsal served a name that its original had revoked while the rehearsal was down, or through `Admin.revoke`.

**Cause.** A node learnt of revocations only from its log, and nobody sends these two the entry.

**Fix.** They ask (`RevocationWatch`), before they open their port and then every 2 s. A node without a leader asks its peers, and believes only that it is itself revoked. A rehearsal's node asks the addresses in its backup.
Only the original, or a live database that has replaced it, answers. The gateways shut those names out for as long as the database is a rehearsal. An independent model tester showed that the promotion then let them in again, so `promote` now revokes what [the rehearsal's nodes have heard](a-promotion-asked-only-one-gateway.md).

| option | why not |
|---|---|
| Write the names into the rehearsal's log | One stolen key at an old address could then shut the operator out of the standby for ever |
| Believe all that a peer names | The same key could have workstations erase their caches |
| Ask with `DescribeOwn` | It copies the live database's ledger on its core thread |
| Ask when a session opens | After a disaster every session would wait for the dead original, and open ones would stay |

**Cost.** One request in client protocol 8. With TLS, a node starts later by one call, or by 2 s if an address hangs and none answers. A rehearsal's node makes one handshake with each of the original's every 2 s.

## What no design can close

A node that has never reached anybody who knows cannot tell a run with the revocation from one without it, since it gets the same messages in both. In the one without, it must answer: a rehearsal exists for the time when its original is lost,
and a cut-off node's status is how an operator finds out what is wrong. So it answers in both. An original that has left all the addresses in the backup is out of reach in this sense.

## What that argument does not cover

An independent model tester, as second reader, showed that it holds for no other node. These gaps are choices, and could be closed.

- **An original at cluster version 0.5**, whichever release its nodes run, does not take the request. But it does give the names to the rehearsal's node key, in a session. Asking that way was not built: it needs a client's sessions within the node.
- **A restarted rehearsal forgets what it has heard.** It could keep the names on its disk. The first row of the table is why it does not.
- **An original that is put back into service** is not told what its promoted restore revoked, though the cluster's folder may list the names. The manual has the operator revoke them again. No fix was tried.

`credentials revoke` still writes the name into the rehearsals that it reaches, and `promote` takes over the folder's list.

**Tests.** `RestoreTest.aNodeThatWasRevokedWhileDown...`, and in `PromotionTest`: `aNameThatIsRevokedWhileARehearsalIsDown...`, `aNameThatIsRevokedWithoutTheFolder...`, `aRehearsalTakesRevocationsFrom...`, and `aRehearsalThatReachesNoOriginal...`, which is expected to fail.
So are `RevocationWatchTest.aRehearsalHearsFromAnOriginalWhoseUpgrade...` and `aNameThatAPromotedRestoreRevoked...`, for the first and the last gap.
