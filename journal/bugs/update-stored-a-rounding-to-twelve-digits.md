# `update` stored a rounding to twelve digits

An independent model tester applied an untouched sheet. 99999999999.99, the largest `DECIMAL(13,2)`, became 100000000000.0. No release had this.

**Cause.** The query rounded it up to twelve whole digits, and so wrote it as text. `update` takes text for exact, and saw a change.

**Fix.** `SheetNumber` rounds such a number down, so only exact numbers are ever text.

**Cost.** None.

**Test.** `SheetCellsTest.aFractionThatWouldRoundToTwelveDigitsIsUntouched`.
