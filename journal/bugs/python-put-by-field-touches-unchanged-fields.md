# Python's `put(ref, old, new)` touched fields that did not differ

**Found by** an independent model tester. With `copy.deepcopy(old)`, as the manual advises, a rename also stored the default of a nested record's absent field,
or was refused after a colleague's change to that record. A `Document` with a nested record was refused after any change by a colleague.

**Cause.** Absent fields are remembered by a record's identity, which a copy lacks. The search for shared mutable values took a `FrozenDict` for one, and all of a `Document`'s fields for a single field.

**Fix.** Within each field, a record of `new` that equals one of `old` counts as that very record, once. The search goes by stored fields, and compares them as they are stored.
Before, it used `!=`, and so missed a change in place to a `compare=False` field.
Keeping the absent fields in the instance would have survived `deepcopy`, but shows in `vars()` and fails for classes with slots.

**Cost.** Another walk over both values. `StaleValueError.fields` has stored names for shared fields too.

**Test.** `test_put_from_to.py`: `test_the_records_of_a_deep_copy_stay_as_they_are_stored`, `test_a_document_is_stale_only_in_what_it_changes_or_may_have_changed_in_place` and `test_a_change_in_place_is_seen_even_if_equality_ignores_it`.
