# Late calls wait for a carrier thread

**Found by** [the audit's flood](../measurements/audit-of-0.5.0.md#calls-past-their-timeout). **Open.**

A program ran 4,800 threads of updates for 10 s on one core, with a timeout of 3 s, against one real node on other cores. These are single runs. A call is late past its timeout, its bodies and 1.1 s.

| threads | connections | calls | late | longest, less its bodies |
|---|---|---|---|---|
| Virtual | 1 | 71,631 | 0 | 3.1 s |
| Virtual | 48 | 16,759 | 1,797 | 10.6 s |
| Virtual, without the optimizing compiler | 48 | 39,402 | 2,262 | 10.4 s |
| Platform | 48 | 8,835 | 0 | 2.6 s |

**Cause.** Some virtual threads did not run until the load ended. The JVM does not preempt them, and while its carriers are saturated it does not serve them in order. One connection holds back its own excess, so the core is not saturated.
A profile showed no method of the library above 3%. `LateCallsTest` shows that the library itself ends each wait in time.

**No fix was found.** A call returns on its caller's thread, which the library cannot make run. Programs that may saturate their cores should share one connection, or use platform threads.

**Test.** `BusyCarriersTest`, which is expected to fail. It passes once its threads compute nothing between calls.

A second look during 0.7.0 found no fix either. The test's threads compute for 30 s in all on one carrier, so some must return late in any order.
