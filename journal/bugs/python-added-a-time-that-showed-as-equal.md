# Python added a time that it showed as equal to another

**Found by** the developer who made [Python's queries go by microseconds](python-query-misses-a-java-time.md).

**How it showed.** Java had stored a time with nanoseconds in a unique index. Python created a member in the same microsecond, and then listed two equal keys.

**Cause.** Python's queries told the bridge of their precision, and its writes did not.

**Fix.** A write through a class says so: `create`, `create_all`, both forms of `put`, and `table.add`. The upkeep then looks for each of that member's new unique keys by microseconds too, as a query does.
A key that the write leaves as it was is not checked, so members that only Java tells apart can still be changed. A `Document` shows the stored text, and binds by that.

| option | why not |
|---|---|
| Bind every program by microseconds | It refuses times that Java tells apart, and that 0.7.0 stored |
| A `find` in Python before each write | A round trip to the bridge for each, and wrong where the same transaction frees the key later |
| Read the other stripes without validation | An update starts from its cache, so it could miss a commit that had ended before it began |

**Cost.** None without a unique index on a time. One that *begins* with a time spreads a microsecond over its 131 trees, so each new key reads them all. Two runs on a busy machine, with one node:

| unique index | `create_all` of 10,000, before | after | 240 commits of six threads, before | after |
|---|---|---|---|---|
| (seam, time) | 2.8 s (cold), 1.1 s | 2.1 s, 1.1 s | 7.5 s (cold), 0.8 s | 1.6 s, 0.6 s |
| (time) | 1.0 s, 0.8 s | 4.7 s, 3.6 s | 1.3 s, 0.6 s | 2.1 s, 1.1 s |

No body ran twice there, and none failed.

**What remains.** Java can still store two times in one microsecond, which is right for Java. Python's `find` refuses to choose between them.

**Tests.** `test_time_keys.py`: `test_a_unique_index_refuses_a_time_that_shows_as_equal` and `test_members_that_only_java_tells_apart_can_still_be_changed`.
