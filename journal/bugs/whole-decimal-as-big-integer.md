# A `BigInteger` could not read a whole `BigDecimal`

**Found by** an independent model tester.

**How it showed.** An older tool got `WrongTypeException` for 12.0, which an `int` reads.

**Cause.** Its reader looked at how the number was stored, and not at its value.

**Fix.** It reads any whole value, unless an exponent would add over 10,000 digits.

**Test.** `FaithfulWritesTest.aWholeDecimalIsReadAsABigInteger`.

**Cost.** None.
