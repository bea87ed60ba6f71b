# One of five equally throttled nodes called itself slow

**Found by** `SlowMachinesTest.nobodyIsBlamedWhenEveryMachineIsSlow`, on 11 of 51 seeds. A node that calls itself slow hands over the leadership and sends its workstations away.

**Cause.** A CPU quota lets a process run once in 100 ms, and a pulse was due 100 ms after the last. A node that woke a few microseconds early skipped it, which a third did.
Stalls are sampled once a pulse, so a lucky node knew of its own stalls up to 400 ms before its peers reported theirs.

**Fix.** After a long stall, the next pulse is due in half a period.

**Cost.** At most one more pulse for each stall of over 50 ms.

**Test.** `SlowMachinesTest.aThrottledNodeSendsAPulseEachTimeThatItRuns` counts 62 to 67 pulses of 100 without the fix.
