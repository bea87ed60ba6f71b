# Python scanned all members with the same time

**Found by** an independent model tester of [the check by microseconds](python-added-a-time-that-showed-as-equal.md), before its release.

**How it showed.** A table had a unique index on a time and a number, and many members shared their time, as readings of many sensors do. Four batches of 1,000 took 4 to 9 s each from Python, and 0.5 s each in 0.7.0. With different times they took about 1 s.

**Cause.** The check ran a query by microseconds for each new key. That scans all entries of the microsecond, whatever their later fields are.

**Fix.** A key that only Python takes for equal must first differ in a time, within one microsecond. So the check looks below and above the exact time, and runs the query only if it finds an entry there.

**What remains.** The scan, where Java has stored other times in the same microsecond.

**Test.** `MemberCheckCostsTest.aCheckByMicrosecondsPassesOverTheMembersWithTheSameTime`.
