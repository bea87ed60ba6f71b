# A new element lost the value of its factory

**Found by** an independent model tester, before any release had it.

**How it showed.** Alice appended an inspection with `by="alice"` to a list whose older elements lacked `by`. It was not stored, and Bob's `default_factory` read it as `"bob"`.

**Cause.** The fix for [nested defaults](nested-default-is-stored-unasked.md) gave an added element the absences of its neighbours, and took a factory's result for a constant.

**Fix.** An added element [stores every field](stored-nested-field-moves-to-a-neighbour.md). A changed nested record outside a collection may be new too, so it stores what a factory gives, unless that is an empty collection.

The object's own fields [followed later](a-python-field-equal-to-its-factory-was-lost.md).

**Cost.** More defaults are stored. No format changed.

**Test.** `test_a_new_record_keeps_the_value_that_its_factory_gives`, which failed before the fix.
