# Python indexed a key that its class changes

**Found by** a model review of the fix for [Java's constructors](a-constructor-changes-a-key.md).

**How it showed.** A class's `__post_init__` turns a drawing's number to upper case, and another program had stored `d-1`. After `table.add` or `add_index`, the program read `D-1` and did not find the member under that.

**Cause.** The bridge has no classes, so neither call had Java's check.

**Fix.** Java's rule. Python reads the object through its class, and if that changes anything, asks the bridge whether the keys differ (`tableChangedKeys`).
- `table.add` then stores the new keys, or refuses if the class changes other fields too. One that it reads only in part stays as it is. So does a member: mending those too made a repeated `add` a write, and was undone.
- `add_index` raises `ValueError` and names the member. It checks before the build, 4,096 members to a transaction, unless the index is complete (`tableHas`).

**Turned down.** Calling back into Python during the build. A foreign write between the check and the build is no worse than one after it, which no check sees.

**What failed.** The first `add` forced a `put` of whatever the class had read whole. An independent model tester's `__post_init__` also rebuilt nested records and rounded a decimal, and `add` discarded what a plain `put` refuses to.
Java's `put` takes a constructor's changes for the program's edit, and Python's does not, so Python's `add` may change only the keys.
That comparison did not enter sets, so another such tester's key in a set of records was refused. Both values are now compared without their keys (`test_joining_stores_a_key_that_is_in_a_set_of_records`).
The same tester ran `add_index` out of memory with large members, since it fetched all 4,096 before it looked at one. It now holds one answer of the bridge at a time.

**A trap.** Comparing everything that a read gives would count a `default_factory`'s value as a changed key. No `put` stores it, so the index could never be built.

**Cost.** `add_index` reads every member in Python and holds their ids, and `add` decodes the object once more. Neither was timed. The bridge has two more calls.

**Tests.** `test_table_keys.py`.
