# Python's queries missed a time that Java had stored

**Found by** an independent model tester. Java stored `Instant.now()`, with nanoseconds. Python's `find` and `Index.get` by an equal `datetime` gave `None`, and find-or-create made a second member.

**Cause.** Python shows microseconds, and its keys were compared in nanoseconds.

**Fix.** Python tells the bridge that it reads microseconds. `KeyQuery` then takes the entries of each microsecond as candidates, and rounds their keys without reading the members.
Widening only the bounds would have been wrong where another field follows the time. An `Index` takes the one key in that microsecond for a get, put or remove.
If there are several, a call for one key is refused unless it names one exactly. A negative `timedelta` is rounded down like every other time, and not towards zero, which changed one expected value in `test_values.py` by a microsecond.
An index of microseconds would have been faster, but is a new stored format, and would refuse times that Java tells apart.

**Cost.** If an index begins with a time, Python's `where` reads all its 131 trees, and so does a `find` that has no exact match. A unique index [bound by the stored times](python-added-a-time-that-showed-as-equal.md).

**Test.** `test_time_keys.py`.
