# A constructor that copies its records was refused

**Found by** an independent model tester, before any release had it.

**How it showed.** A Python class deep-copied its nested records in `__post_init__`. If a stored one lacked a field with a default, `put` and `delete` raised `WrongTypeError`.

**Cause.** A record's stored fields were found by its `id()`. A copy had none, so its defaults looked like changes made in reading.

**Fix.** Where a field holds records of unknown origin, it is decoded again without its owner's constructor, and the copies are paired with that by place, or in a set by value. The bridge still compares the result with what is stored.

**Cost.** Such a field is decoded once more for each write, which was not timed.

**Test.** `test_a_constructor_may_copy_records_that_lack_a_field`, which failed before the fix.
