# Python left entries out of a set or a dict

**Found by** an independent model tester. Two instants within one microsecond, or two records that differ in a `compare=False` field, were read as one. A total of 150 read as 100.

**Cause.** The codecs only noted a loss, which blocks a write of that value but not a conclusion from it.

**Fix.** As in Java, a dict with two keys that read as one is not read, nor a set that would hide an element. A true repeat still shows once. Enum aliases as keys had the same fault.
The first attempt compared the stored elements, and so refused two that a constructor makes the same. An existing test showed that.

**Cost.** Such reads raise `WrongTypeError`, also where the elements differ only in fields that the class lacks.

**Test.** `test_classes.py`, `test_a_set_or_dict_that_would_hide_an_entry_is_not_read`.
