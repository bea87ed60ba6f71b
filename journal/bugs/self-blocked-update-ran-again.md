# An update that waited for its own inner write could run on for ten seconds more

**Found by** running `NestedWriteTest` with other seeds, after a change elsewhere had shifted its timing. It failed with 3 of 12 seeds.

**Cause.** An update is told that it blocks itself once its body has outlasted two reservations. The client compared the body's time with the limit, which
runs from the grant. A body that was released exactly at the limit could measure a millisecond less, and was not counted.

**Fix.** `Reserver` allows for the time between the grant and the body.

**Test.** `NestedWriteTest.itFailsAfterAFewRunsAndNamesTheCure`, which now passes with each of 24 seeds.

**Cost.** None.
