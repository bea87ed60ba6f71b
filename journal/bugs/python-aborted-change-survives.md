# An aborted change survived in a shared Python value

**Found by** an independent model tester.

**How it showed.** A body changed a frozen instance's default dict and aborted. Later reads showed the change, and a later commit stored it.

**Cause.** The annotations decided whether reads may share a value. But a default, a constructor or a `cached_property` can put anything into an instance.

**Fix.** `_sharing.py` looks at the decoded value itself, with all its attributes.

**Cost.** One walk for each decoded value.

**Test.** `test_classes.py`: `test_nothing_that_can_be_changed_is_shared_between_reads`.
