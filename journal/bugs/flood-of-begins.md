# A flood of `begin` outlasted its timeout (K29)

**Found by** an earlier review, which did not reproduce it.

**How it showed.** 30,000 virtual threads on four carriers each began a transaction, computed for a millisecond and committed. With a timeout of 3 s, a call took 12.1 s. With 3,000 threads it was 3.8 s.

**Cause.** That of the [earlier floods](../decisions/client-cache.md#floods): a woken thread stands behind thousands of runnable ones. Only `read` and `update` had been given a limit.

**Fix.** `begin` has 64 places of its own, and keeps one only until its thread runs again. So any number of transactions may be open. The same flood's longest call now takes 3.4 s.

**Test.** `FloodOfBeginsTest` counts the calls that are under way at once.

**Cost.** A client begins at most 64 transactions in each round trip.
