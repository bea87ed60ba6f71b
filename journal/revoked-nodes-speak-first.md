# Revoked nodes can turn a new client against the good ones

**Found by** the model that wrote the fix in [client-forgot-a-revoked-node.md](client-forgot-a-revoked-node.md). It is still open. It takes a revoked node's key in hostile hands, since a revoked node's own ledger names no good node.

**How it shows.** `RevokedNodesSpeakFirst`: a client that first hears two revoked nodes name a good one refuses that node from then on. If it has heard one of each, it refuses both until a third decides.

**Cause.** The lists are unsigned. Swap the good nodes for the revoked ones, and the client has heard the same words under equally valid certificates. Any rule that lets later nodes undo a conviction
therefore also lets stolen nodes undo a true one, and the client would then commit to them. Refusing is the lesser harm.

**What would fix it.** Revocations that the authority signs, kept in the ledger and in backups, and believed above any node's word. That was not built. It changes three formats, and a node that leaves
with no admin present, or was revoked by an earlier release, would still have no signature.
