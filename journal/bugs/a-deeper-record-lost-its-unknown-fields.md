# A deeper record lost its unknown fields

**Found by** an independent model tester, in Java and Python.

**How it showed.** One write rebuilt `inlet.flange` without its `UnknownFields`, and gave `outlet.flange` a changed copy of the old one. It committed, and the inlet's rating was gone.

**Cause.** A record's place was only its nearest holder's field, so the outlet's flange passed for the inlet's.

**Fix.** The check also runs with the whole route of fields and keys as the place. The old check stays, since it follows a record whose holder moves.

**Cost.** A write that moves and changes such a record, and puts a new one in its place, needs two puts at any depth.

**Tests.** `UnknownFieldsTest.aChangedCopyInASiblingOfItsHolderHidesNoLoss`, and its twin in `test_rebuilt_records.py`.
