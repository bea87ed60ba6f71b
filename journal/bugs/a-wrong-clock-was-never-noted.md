# A clock that went wrong beside a dead node was never noted

**Found by** an independent model tester, who read the fix in [an-outage-forgot-the-time.md](an-outage-forgot-the-time.md).

**How it showed.** With one node of three down, another's clock fell 5 s behind. Commits were dated rightly until both machines rebooted, and 5 s early after that.

**Cause.** A node noted its clock's error only while most clocks agreed. Two that disagree go on from the last agreed time, but neither noted it.

**Fix.** It notes the time for as long as that goes on from an agreed one.

**Test.** `ClusterClockTest.theTimeIsStillNotedOnceAClockIsSetBesideADeadNode`.

**Cost.** None.
