# A client forgot that a node was revoked

**Found** in the gaps that [bounds-and-revocation.md](../decisions/bounds-and-revocation.md) had noted. An independent model tester showed the first: a restarted program committed to another database
behind a revoked node's certificate. A session with a stolen node also never ended, and revoked nodes could outvote good ones.

**Cause.** The nodes' lists are unsigned, so a client kept none of them, for fear of keeping a lie. And it asked other nodes only when it connected.

| option | why not |
|---|---|
| Have the revoking admin sign | A drained node is revoked with no admin present, and earlier revocations have no signature. The vote would have stayed beside it |
| Believe the first list for ever | A stolen node that speaks first would keep its clients for good |
| Keep the lists, and the majority vote | Three stolen certificates outvote two good nodes, whatever the client once knew |

**Fix.** One node's word refuses another. Two nodes' word, or the credentials', convicts it for ever, and voids all that it has said. So one stolen certificate convicts nobody, and
two good nodes undo whatever it told the client. Accusations are appended to a file beside the credentials, unless the accuser is itself refused or a rehearsal.
A process that hears only its gateway asks one other node every 10 s, and a link ends at the first answer after its node is refused.

## What cannot be closed

A revoked node can replay exactly what a good node says. If the client has heard nothing else since the revocation, it cannot tell the two apart, and it must serve in the one case.
Refusing a lone node would refuse every cluster of one, and a thief would claim to be such a cluster. Only certificates that expire within hours would bound the time, and those need the
authority's key online. `RevocationNeverHeardOf` shows it.

Two nodes that name each other look alike for the same reason, so both are refused until a third is heard. Two stolen certificates that reach a client first look like two good nodes.

**Tests.** `RevokedNodesTest`, three in `CertificatesTest` with a stolen node, and `RestoreTest.aNodeThatARehearsalHasRevokedIsStillTrustedWhereItIsLive`.

**Cost.** One TLS handshake for each process every 10 s, which is 300 a second for 3,000 workstations, spread over the nodes. Its CPU time was not measured.
