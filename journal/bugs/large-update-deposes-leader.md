# An update that read 800,000 objects caused dozens of elections (K68)

**Found by** an independent model tester, in plain use. The update never committed.

**Cause.** After a loss it reserved all that it had read. The leader filed each page in its index in one step, which outlasted the election timeout.
The gateway then sent the request to the next leader, and twice a second while it waited. A read set of over a million pages could not be reserved at all.

**Fix.** `ReservationIndex` keeps a large read set as it came, and files it only on the pages where another reservation meets it. A commit looks its
own pages up in it. Such a set takes an eighth of the room, so the largest that an update may read fits. `Forwarder` repeats a large request after 5 s.

**Test.** `ReservationsTest.aLargeReadSetIsFiledOnlyWhereAnotherReservationMeetsIt` and `theLargestReadSetsCanBeReservedSideBySideAndHoldUpTheirWriters`.

**Cost.** A binary search for each written page and each large reservation, of which there are 64 at most. A large request that is lost without a change of leader waits 5 s.
