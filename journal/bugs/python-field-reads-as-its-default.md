# A Python field with a descriptor read as its default

**Found by** an independent model tester.

**How it showed.** A stored bore of 150 read as 150 once, and then as the default 100. A change of another field committed the 100.

**Cause.** From the second record of a shape on, a fast path filled the instance's `__dict__` without its constructor. It had guessed that the constructor only assigns. The guard of `put` used the slow path, and so saw no loss.

**Fix.** The fast path is deleted: every read calls the constructor. As in Java, a write now also reads its value back, and refuses a class whose constructor changes its own result or cannot be called with its fields.

**Cost.** One run of `python/benchmark.py` for each release, on four cores of a busy machine, with all the Python fixes: 1,000 parts that are not frozen took 6.6 ms instead of 4.8, frozen ones 2.4 instead of 2.6, and an update 3.6 instead of 2.9.

**Test.** `test_classes.py`: `test_a_field_with_a_descriptor_reads_as_stored_every_time` and `test_a_value_that_would_not_read_back_is_refused`.
