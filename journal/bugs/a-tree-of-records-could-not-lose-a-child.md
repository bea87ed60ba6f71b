# A tree of records could not lose a child

**Found by** an independent model tester, before any release had it.

**How it showed.** An older tool removed a child with unknown fields from a recursive record, and passed every other `UnknownFields` on. The write was refused for good.

**Cause.** A record without unknown fields is known by its content, which includes its children. So the parent looked new, and could have been the child, rebuilt.

**Fix.** A record that held one of its own type with unknown fields is also known by the fields that did not lead there. Knowing all records that way would be shorter, but a removed sibling could then stand in for a rebuilt one.
The first version did not ask for the same type, and a second tester lost a field in just that way (`test_rebuilt_records.py`).

**Cost.** None beyond the code.

**Tests.** `UnknownFieldsTest.aTreeLosesAChildWithThemButNotThemAlone`, and Python's `test_trees.py`.
