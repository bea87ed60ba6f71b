# A full disk asked the client what makes room (K89, and part of K15)

**Found by** independent model testers. That the flag was trusted was known from the journal.

**How it showed.** A full disk refused a smaller value, the removal of an index entry, a deletion whose object had not been read, and any deletion with a write in an editing session.
A client that set `makesRoom` on commits that only created objects took a folder to three times its limit. From the code: such commits were not paced, so they could use up the reserve.

**Cause.** The client guessed the replaced bytes, in one of its several ways of writing, and demanded a deletion. Replicas believed it.

**Fix.** The flag is gone from the client and its protocol. When a full disk holds a commit up, the gateway reads what its writes replace, until that outweighs what they add (`Savings`).
If it does, the commit is staged again under a new key, marked. A replica takes marked writes while at most 4 MiB, or a quarter of its free room, is on its way to the store. Plain deletions never wait.

Letting each replica judge its own part was rejected: a parent often lies on another shard than the object that is deleted.

**Left open then.** [Two overwrites could count the same bytes](two-overwrites-counted-the-same-bytes.md).

**Test.** `FullDiskGuardsTest`.

**Cost.** On a full disk, a commit that is not only deletions takes one more round of staging and a read of at most its own size. `Request.Commit` has one field less.
