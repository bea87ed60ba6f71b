# The first read of types that nest one another never returned (K77)

**Found by** an independent model tester.

**How it showed.** With 12 record types that each hold lists of the others, the first read did not end.

**Cause.** `HeapMeter` worked out the size of a type once for each path that leads to it.

**Fix.** It works out each type once. One that is met again on the way holds itself, so its size varies.

**Test.** `HeapMeterTest.typesThatAllHoldOneAnotherAreMeasured`.

**Cost.** None.
