# Python's `put(ref, old, new)` stored a combination that its class alters

**Found by** an independent model tester. One user narrowed a bore, another widened its branch, and `__post_init__` capped the branch. Both puts were confirmed.
The class then read a value that nobody had written, and could not change the object without `force`.

**Cause.** After the merge, `_put_fields` only checked that the class could read the result.

**Fix.** It has the bridge compare that reading with what is stored, by the rule of every other write, and takes the put back if they differ.
`_as_read` would not do for this, since it excuses a change to a table's keys.

**Cost.** One more call to the bridge for each such put.

**Test.** `test_put_from_to.py`, `test_a_combination_that_the_class_would_change_is_refused`.
