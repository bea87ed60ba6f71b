# Two event loops got one thread, and the tests hung

An independent model reviewer found that `.ci/run` hung on a fresh clone, in `BenchTest.aLongAndNarrowNetworkSlowsTheRunAndItsFloor`, until it was killed after 15 minutes.

**Cause.** The thread factory of the benchmark's proxies added a thread to a shared list and returned the list's last. Netty starts each loop on its first task, from whichever thread submits that. Two callers could get one thread, so one loop never ran.
The test then waited in `syncUninterruptibly`, which JUnit's timeout cannot end, since that only interrupts.

**Fix.** The factory returns the thread that it made. `WiresTest.loopsThatStartTogetherGetThreadsOfTheirOwn` fails without that. The other places that return `getLast()` of what they have just added belong to one thread.

**The kind.** Any wait that ignores interrupts could hang the whole run. So `.ci/deadline` now watches each module from outside: it prints every JVM's threads, and kills the module's processes. It was tried on a JVM in such a wait with a child process.
Surefire's own timeout was passed over, since it leaves the nodes that a test has started. The deadline is for a module and not for a class, so a hang is reported after 20 minutes at the latest, and not sooner.

It costs the product nothing.
