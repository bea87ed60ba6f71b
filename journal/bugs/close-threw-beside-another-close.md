# `close` threw when another thread closed the client

**Found by** the simulation, on seed 5018, which restarted one application twice at once.

**How it showed.** `Database.close` waited to release its locks, a second `close` ended the connection, and the first threw "This client is closed". A shutdown hook beside a `try` would do the same.

**Cause.** The release put up with every failure of the cluster, but not with the client's own end. The release of snapshots already did.

**Fix.** The releases of locks and of an alternative's claim do so too. A lock that was not released expires, as after any `close` that gets no answer.

**Cost.** None.

**Test.** `ConcurrentCloseTest`. Three of its six cases fail without the fix.
