# `getMany` and `prefetch` spun for ever

K72. Found by an independent model tester. No data was lost.

**How it showed.** With a small, full cache, threads that called `getMany` stopped returning while others read large objects.

**Cause.** Other threads' fetches used up a batch's room between two of its lines. With less than no room, its first stretch was empty, and it took that stretch again and again.

**Fix.** A stretch has at least one object.

**Test.** `BatchesTest.aHintWithNoRoomLeftStillMakesProgress`.

**Cost.** None.
