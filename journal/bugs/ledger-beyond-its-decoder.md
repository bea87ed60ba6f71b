# A node could not read its own checkpoint (K46)

**Found by** an independent model tester.

**How it showed.** One writer registered 4,200 times, locked an object for each and used lane 1,023. After the next stop no node started, and `salvage` failed too.

**Cause.** Stored records were decoded with the limit of 8,000,000 elements that guards against messages. And clients that hold locks, which are never forgotten, counted towards no bound.

**Fix.** The ledger's image in every format, the checkpoint and the archive of deletions are decoded without that limit, so what 0.3.0 wrote opens too. Lock holders' lanes have a bound of their own, with half of it for any one name.
The leader enforces it by refusing. Forgetting by a new rule would have made nodes disagree while they replay an old log.

**Test.** `LargeLedgerTest`.

**Cost.** A new limit: 131,072 clients may hold locks at once, and half as many of one name. One that has had over 32 commits in flight counts for more.
