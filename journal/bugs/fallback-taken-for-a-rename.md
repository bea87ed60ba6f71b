# An unknown constant was taken for a renamed field

**Found by** an independent model tester. The fix of K6 caused it, and no release had it.

**How it showed.** A tool that had added a text field could not write or copy an object whose enum constant it reads as its `@Fallback`.

**Cause.** The check for a forgotten rename took its candidates from the unknown fields, which include known ones that hold an unknown constant. Once text counted as a lookalike, they matched.

**Fix.** Only fields that the record lacks are candidates.

**Test.** `FallbackTest.anUnknownConstantIsNotTakenForARenamedField`.

**Cost.** None.
