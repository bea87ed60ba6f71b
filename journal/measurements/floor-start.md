# The floor started by the clock

`BenchTest.aLongAndNarrowNetworkSlowsTheRunAndItsFloor` failed in two of ten runs of the whole suite, with "The floor's first server ended without a result".
The first failure was noted and not traced. The second kept a day's work from landing.

**Cause.** The floor's processes agreed on a time of day, 10 s ahead. Servers dialled one another 3 s before it, once, and workstations 2 s before it.
On a busy machine a server's JVM took longer than that to start. The first server then had a request and no link to its peer, and died of a null pointer.
Behind `--round-trip-ms` even a refused dial went unnoticed, since the proxy accepts before the server listens. The stack was in the suite's log, 200 lines above the failure.

Stopping the second server for 12 s as it starts gave the same stack.

**Fix.** The processes wait for states. A dial is repeated until the server answers it. Each process tells the first server when it has all its links, and that one starts them all.
It ends when it has every report, and the others end when it does. With the second server stopped for 12 s, the run now completes. The test is unchanged.

A longer head start was the other option. It would have made every run longer, and the failure only rarer.
