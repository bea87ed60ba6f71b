# Python could not put an earlier value back

**Found by** an independent model tester.

**How it showed.** A value that was read while a field was absent was refused once the field had been stored. In a nested record, the stored field was silently removed instead.

**Cause.** Each instance remembered which fields had been absent, and left them out wherever it was written.

**Fix.** Instances remember no absences. `_replacement.py` compares the new value with the object that it replaces, by the rule of [nested defaults](nested-default-is-stored-unasked.md). Equal values are stored alike.

**One difference from Java stays.** A Java instance that was read as a whole object keeps its own absences, since its default of 0 or null stands for no value. It is never refused for that.

**Cost.** A copy into a new object, and a forced write, now store the defaults. So does a write of a default that differs each time, such as `uuid4`.

**Test.** `test_classes.py`: `test_a_value_that_was_read_before_a_field_was_stored_can_be_put_back`.
