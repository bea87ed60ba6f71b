# A `char[]` with a whole surrogate pair was refused (K63)

**Found by** an independent model tester.

**How it showed.** The write said that the text had half of a pair.

**Cause.** Each character is stored as a text of its own.

**Fix.** In a `char[]`, the halves of a whole pair are stored as their numbers. A lone half is still refused.

**Test.** `FaithfulWritesTest.anArrayOfCharactersMayHoldWholeSurrogatePairs`.

**Cost.** None: no such array could be stored before.
