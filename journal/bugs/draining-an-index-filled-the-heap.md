# Edits that drained an index filled their heap

Found by the project's own earlier testing, and listed as a known issue. Thousands of edits that each took the first entry were in the end refused.

**Cause.** Each recorded every removed key that it passed, and rested on each edit that had removed one.

**Fix.** A scan leaves out a removed key if the edit that removed it checks its entry. `discard` and `redo` find the dependants by their ranges.

**Cost.** None. Each edit still walks past the removed keys, so the time stays quadratic.

**Test.** `SessionSizeTest.anEditRecordsNoneOfTheRemovedKeysThatItPasses`.
