# A value that could never be read was committed (K40)

**Found by** an independent model tester.

**How it showed.** A record whose constructor calls `EnumSet.copyOf` was written with an empty set. For its first 1,000 writes in a process that was refused.
After them it was committed, and no client could read the object.

**Cause.** A record that is written often gets a method handle. In place of reading the bytes back, that handle gave the record's own values to its
constructor again. A read gives it collections of other classes, so the two checks differed.

**Fix.** Every write is read back, and the second check is deleted.

**Test.** `FaithfulWritesTest.aConstructorThatRefusesWhatAReadGivesItIsNoticedHoweverOftenItsRecordIsWritten`.

**Cost.** Each typed write decodes its value once and encodes it twice, in the client.
