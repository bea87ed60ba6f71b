# Boxes met by rounding

Found by an independent model tester, by reading. Spans in epoch nanoseconds that did not touch were reported as meeting.

**Cause.** Keys hold doubles, which round whole numbers from 2^53 on.

**Fix.** Rounding keeps the order of two numbers or makes them equal. So only where two boxes touch at such a coordinate is the member read, and compared exactly. Stored keys stay as they are.

**Cost.** That read.

**Test.** `SessionQueryTest.wholeNumbersThatADoubleRoundsMeetOnlyIfTheyDo`.
