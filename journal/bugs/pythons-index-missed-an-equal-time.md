# Python's index missed an equal time that Java had stored

**Found by** an independent model tester. A time that was read from a Java object did not find the entry under an equal plain `datetime`. `get` gave `None`, `remove` did nothing, a range left it out, and `put` made a second key.

**Cause.** A value that is passed on keeps its nanoseconds. [The earlier fix](python-query-misses-a-java-time.md) looked through a microsecond only from a key at its start, and left ranges exact.

**Fix.** Every key and bound is taken from the start of its microsecond, in any offset. An entry under just that key still comes first.

**Cost.** Python's `put` of a second time in one microsecond replaces the entry, as it would in a `dict`.

**Test.** `test_an_index_takes_a_time_that_java_stored_for_an_equal_key`.
