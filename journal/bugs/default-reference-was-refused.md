# An indexed reference with a default was refused

**Found by:** An independent model tester, before release. A Python class whose indexed `Ref` had a default got `ValueError` from `create_table` and from every query. It worked on 0.5.0.

**Cause:** An index stores its fields' defaults, and took only flags, numbers and texts.

**Fix:** A default reference counts as no value, as in 0.5.0. Storing it was rejected on paper: a table's definition is exported without ids, and an import changes them.

**Since then:** [it is stored after all](a-query-missed-its-own-default.md).

**Test:** Python's `test_an_indexed_reference_may_have_a_default`, which failed without the fix.
