# Python rounded durations by the program's decimal context

**Found by** an independent model tester.

**How it showed.** With six digits of precision, 20 days and 7 seconds read as 20 days and 10 seconds.

**Cause.** The codec computed with `Decimal`.

**Fix.** It computes with integers. Writing an infinity no longer goes through `Decimal` either, which a trap could refuse. An offset of under a minute is no longer written as `Z:30`.

**Cost.** None.

**Test.** `test_classes.py`: `test_the_programs_decimal_context_changes_no_value` and `test_an_offset_of_under_a_minute_reads_back`.
