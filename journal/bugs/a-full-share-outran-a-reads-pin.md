# A full share dropped a read's snapshot before its pin arrived

**Found by** the simulation, in 1 of 14,000 seeds, once a transaction's `SnapshotTooOldException` counted as a failure.

**How it showed.** A `read` that had run for 0.7 s threw `SnapshotTooOldException`. The history's share was tiny.

**Cause.** The last five seconds of history are spared so that pins can arrive, but only while they were still in memory.

**Fix.** They are spared on disk too, unless writes wait for room.

**Test.** `HistoryTest.theLastSecondsOutlastAFullShareSoThatAPinCanArrive`, in the simulation.

**Cost.** The history can pass its share by five seconds of writes.
