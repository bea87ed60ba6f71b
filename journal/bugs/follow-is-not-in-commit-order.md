# The bridge told a followed query's changes out of order

**Found by** an independent model tester.

**How it showed.** The commit number stepped back about 60 times in 100 changes.

**Cause.** The library gives matches in the query's order, and the bridge kept that.

**Fix.** `PolledWatch` sorts each batch by commit. Members that have left have the commit 0, and come first.

**Cost.** The first answer is no longer in the query's order.

**Test.** `test_watches.py`: `test_a_followed_query_tells_in_commit_order`.
