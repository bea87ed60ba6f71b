# A followed query showed a key that queries miss

**Found by** a model's reading of this journal, and then reproduced. A constructor put tags in upper case, and an older program had stored "v-17".
A followed query showed V-17, `find` said that there was none, and a second V-17 passed the unique index.

**Cause.** Only `get` checked whether a constructor changes a key. `Change.value` decoded the bytes, in Java and in Python.

**Fix.** The changes of watches and followed queries refuse such a member as `get` does. A check where members are written was the first idea,
but the older writer does not know the newer constructor. History still gives such members, since nobody can mend the past.

**Cost.** One read for each batch of changes in which a constructor changes a member, made by the first `value`. In an outage that waits for the timeout, and then gives the value, since no query is answered either.

**Test.** `TableKeysTest.neitherAWatchNorAFollowedQueryShowsIt`, and its namesake in `test_table_keys.py`.
