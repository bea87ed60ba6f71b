# Many locks or claims left no leader (K67)

**Found by** an independent model tester.

**How it showed.** With a million locked or claimed pages, within the limits, no new leader lasted. The same happened when many locks expired together. Nothing could be released without a leader.

**Cause.** A new leader rebuilt its second ledger from an image, lock by lock, and expiry took the locks out object by object. Both outlasted the election timeout, and the next leader began the same step.

**Fix.** [The timeouts now back off](elections-that-never-end.md), which alone made all three programs pass, with a pause of 3 s. Then the steps were cut:

- The table of locked slots holds arrays that never change, so a copy clones one hash table.
- An expired holder is marked as ended at once, and its pages leave the table a little at a time. What the ledger answers is the same as before, so old logs replay alike.
- A commit was checked against each of its author's broken claims object by object. That is now one intersection for each.

**Left as it is.** A follower that installs a snapshot still builds the ledger in one step. That holds up only itself, and its own pause no longer makes it stand for election.

**Tests.** `PatienceTest` for the livelock. `LedgerCopyTest` bounds what a copy allocates, and checks copies against their images.

**Cost.** Locking a page that other clients have locks on copies up to 1 KiB.
