# An outage forgot what was known of the time

**Found by** checking the argument that [a tie](a-wrong-clock-won-a-tie.md) and [two wrong clocks of three heard](a-restart-adopted-two-wrong-clocks.md) cannot be closed.

**How it showed.** After an outage, a slow clock beside one right one dated commits, and so did two fast clocks beside one.

**Cause.** The argument was that a restarted node sees the same whichever clock is wrong. That was true only because it threw evidence away:

| case | what tells the clocks apart |
|---|---|
| Some node stayed up | It has carried the agreed time on, but sent only its own clock's |
| Some machine did not reboot | Its monotonic clock ran through the outage |
| A clock was wrong before, and is as wrong now | Its node had measured the error |

**Fix.** A node notes how the agreed time stands to its two clocks, in the file `time`, whenever that changes. Every node tells the others the time that it carries on, from this run or from the note.
A node that has seen no majority agree takes such a time as reached, if some clock that it hears bears it out. So a stale or damaged note dates nothing by itself, and never beats a majority.

## What cannot be closed

Every machine reboots, a clock goes wrong meanwhile, and too few nodes return for most clocks to agree. Two show 10:00 and 10:05, and the last commit was at 9:00.
Their disks, clocks and messages are then the same whether the outage took 60 minutes or 65. `SlowClockAfterAnOutage` and `FastClocksAfterAnOutage` now stage that.
The same holds if a carried time has drifted by over 2 s, or the system does not name its boots as Linux does.

Refusing commits until more nodes return would let one clock stop a majority. The clock of whoever runs `vouch` is no witness, since that is often one of the same machines.

**Tests.** `ClocksTest.aNodeThatComesBackWithASlowClockLearnsTheTimeFromOneThatStayedUp`, and the two `afterAnOutageTheNotedTime` tests of `ClusterClockTest`, fail without the fix. `TimeNoteFileTest` covers the note.

**Cost.** One small file that is seldom written and never synced, and a number in each pulse and greeting. If most clocks were wrong before an outage, one that was not mended now wins a tie, as it does without an outage.
