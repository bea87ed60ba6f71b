# `follow` inside an update threw `ClassCastException`

**Found by** an independent model tester. `watch` throws `IllegalStateException` there, and says why.

**Cause.** The refusal came when the watch was opened, after the query's first run. Inside an update that run is a nested read, which `QueryWatch` took for an attempt of its own.

**Fix.** `follow` refuses before it runs the query.

**Cost.** Inside a `read`, a query that is polled or reads nothing opens no watch, and had escaped the refusal. It is refused like any other.

**Test.** `TableKeysTest.noQueryIsFollowedFromInsideABody`.
