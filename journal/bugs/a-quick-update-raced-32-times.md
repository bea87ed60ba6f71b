# A quick update raced up to 32 times

The audit allows an update 8 attempts, and [the race](../decisions/quick-updates-race.md) allowed 32 losses. An independent model tester saw five of seven audits fail on that, and 0.7.0 changed its manual instead.
It then failed `ShortAuditTest` in a full run of the tests, with an update that ran 9 times in 0.4 s.

**Fix.** A race ends after four losses, the number after which any other update reserves all that it reads. That leaves four attempts under a reservation, and one constant fewer.
It is no hard bound: an attempt whose reservation runs out can still lose.

**Tests.** `HeatTest.aRaceEndsAfterFourLosses`. That class had pinned the 32, and seven losses with no reservation. Both now expect one after the fourth loss, which the old code does not make. The audit is unchanged.

**Cost.** More updates on busy pages reserve. In the race's own trials 16 and 32 losses differed little, and the rule before it, which was stricter than this one, gave `swarm` a p99 of about a second in place of 0.2. [A light `swarm`](../measurements/what-the-fixes-of-0-8-cost.md) is about 3 ms slower at the p99, and a heavy one has not been timed.
