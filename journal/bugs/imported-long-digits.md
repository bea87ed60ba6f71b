# An object with 17-digit numbers could not be edited

**Found by** an independent model tester.

**How it showed.** After an import of 0.10000000000000001, a record with a `double` was refused every write.

**Cause.** A decimal was whole only as a double's shortest or exact form. Programs that print with `%.17g` give neither.

**Fix.** A `double` also reads a decimal whole if printing it with as many digits gives that decimal. The stored digits are kept.

**Left as it is.** A `float` still rounds 123456.789, although it prints so with nine digits: a tool with doubles stores just that number. An `Instant` still loses an offset, so declare an `OffsetDateTime`.

**Cost.** None.

**Test.** `SpellingTest.aDoubleIsWholeWithAnyNumberOfDigits`.
