# Revoked nodes can turn a new client against the good ones

**Found by** the model that wrote the fix in [client-forgot-a-revoked-node.md](client-forgot-a-revoked-node.md). It is still open. It takes a revoked node's key in hostile hands, since a revoked node's own ledger names no good node.

**How it shows.** `RevokedNodesSpeakFirst`: a client that first hears two revoked nodes name a good one refuses that node from then on. If it has heard one of each, it refuses both until a third decides.

**Cause.** The lists are unsigned. Swap the good nodes for the revoked ones, and the client has heard the same words under equally valid certificates. Any rule that lets later nodes undo a conviction
therefore also lets stolen nodes undo a true one, and the client would then commit to them. Refusing is the lesser harm.

**What would fix it.** Revocations that the authority signs, kept in the ledger and in backups, and believed above any node's word. That was not built. It changes three formats, and a node that leaves
with no admin present, or was revoked by an earlier release, would still have no signature.

## How far a fix is possible

Let the client hear B and C name A, and later hear A name B and C. All three certificates are valid, and name one database.

- In run R, A was revoked and its key is stolen. B and C are good, and are down when A speaks.
- In run S, B and C were revoked and their keys are stolen. A is good.

If neither revocation is signed by a key that no node holds, a thief can send in either run the very bytes that the good nodes send in the other, with the names exchanged. So the client does the same in both.
In R it has heard of a true revocation, and we promise that it never trusts that node again. So it refuses A in S. That covers every revocation by a release up to 0.5.0, by `Admin.revoke`, and of a node that leaves after a drain.

It also covers `RevokedNodesSpeakFirst` as it is written, signed or not. Its second cluster has the authority's key, and revokes the first one's node just as a promotion does, after which the client must refuse that node.

For a revocation by `credentials revoke` with the authority at hand, a fix is possible, and was not built. Signing each name is not enough: in R, once B and C have been revoked in their turn, the thief could show those signatures and void the word against A.
The authority would have to sign the whole list, with the database's identity, and the client would have to keep all accusations and judge them anew. That is a new mechanism in the ledger, the backup, the protocol and the credentials' folder, against a refusal that takes two stolen keys and loses nothing.
