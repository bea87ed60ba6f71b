# One authority's revoked nodes shut out another's good ones

**Found by** an independent model tester.

**How it showed.** A database was restored under a new authority, whose nodes count from 1 again. A workstation's new credentials were copied over its old ones, and it refused the new node 1 for ever.

**Cause.** `revoked-nodes` was written only if it had names, so the old one stayed, and it did not say whose nodes it meant.

**Fix.** `credentials issue` always writes it, and its first line names the authority. Another authority's list is passed over, so a client that looks while the files are half copied is not misled either. Earlier releases take that line for a name that no node has.

**Test.** `RestoreTest.nodesThatAnotherAuthorityRevokedAreNotTakenForTheNewOnes`. **Cost.** None.
