# Slow mirrors ran out of memory

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** The mirrors' data files took writes slowly during a bulk load. All three went on confirming commits until they ended with `OutOfMemoryError`, and most did so again at their next start.

**Cause.** `Tail` bounded the values of the entries that the log had not applied. Applying an entry freed its room, while its values still waited for a stalled replica.

**The fix.** [The log waits for the replicas](../decisions/a-mirrors-log-waits-for-its-replicas.md), so the tail's bound covers all but one entry. A replica that is being copied may have a quarter of the staging memory, since its queue waits for every range, and the tail has the rest. With only half for the tail, a heap of 384 MB confirmed 112 to 116 MB beside a stalled disk, and a tester's load of 112 MB timed out in one run of two.
Two more queues had no bound, by reading. A restarted tail did not count the values that it found on disk, so each restart admitted as much again. And the leader's window counts from its log's base, so it kept sending to a mirror that had applied less. A mirror now takes no entries while 12 MiB are unapplied.

**What failed.** First the leader sent nothing to a mirror that had applied less than its log keeps. With a short log that turned a lag of seconds into a snapshot and a copy, and `SecondSiteTest.aSiteThatLaggedFarBehind...` failed.

**The price.** A mirror that stays slow is left behind by the leader's log in the end, and catches up as after an outage.

**Tests.** `SlowMirrorsTest.theValuesThatWaitForTheDiskAreBounded`, which saw 7.7 MB against a bound of 4, and `ReplicationTest.aNodeThatIsHeldBack...`, which saw 19 MB.
