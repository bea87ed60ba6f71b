# The commit time hid contention

**Found by** an independent model tester, with 32 workstations that drew numbers from one counter. In the simulation a write took about 90 ms, and the nodes counted 1.2 ms and no conflict.

**Cause.** Updates queue for a reservation before they commit. The commit time ran from the commit's arrival, and an update that has had its turn does not conflict.

**Fix.** The gateway notes each grant's wait in the session's `QueueTimes`, and adds it to the time of the commit that names the reservation. An update's reservations have consecutive ids, so the waits of its lost attempts count too.
`commit_seconds` and the status page show that sum. The former figure is `commit_call_seconds`, which the benchmark subtracts from a call's time.

**Turned down.** Counting a wait as a conflict would not say how long it was, and would hide the real conflicts.

**Cost.** One more histogram, and a map entry for each reservation. Alerts on `commit_seconds` now also fire for a hot object. A wait is not counted if its update then commits without a reservation, or through another node.

**Test.** `VisibleContentionTest`, which now wants the nodes' figure within a factor of two of what users wait.
