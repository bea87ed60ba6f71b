# A leader without a majority let locks expire

**Found by** an independent model tester. It came with the back-off of [elections-that-never-end.md](elections-that-never-end.md), and was never released.

**How it showed.** After five quick changes of leader, both followers were paused for 12 s. A workstation that could reach the leader all along had lost its lock afterwards.

**Cause.** The log's clock stood still in an outage only because the leader stepped down within 400 ms. With its timeouts backed off, it went on logging the passing of time, while its gateway had closed all sessions.

**Fix.** The log's clock runs only while the leader has heard a majority in the last 400 ms, however long it goes on leading. That covers claims, staged writes and pins too.

**Test.** `LocksTest.aLockOutlastsAPatientLeaderThatHearsNoMajority`.

**Cost.** None. Followers answer heartbeats without waiting for their disks, so slow fsyncs and long round trips do not stop the clock (`slowDisksOrLinksDoNotLengthenASilentClientsLock`).
