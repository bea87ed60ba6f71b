# Starved nodes in the simulation

**The problem.** Eleven known issues had no test. Most had been seen only on real, overloaded cores. The collapse has [since been traced and fixed](starved-nodes-collapsed.md).

## What the simulation shows

`StarvedNodesTest` gives each event on three nodes a cost. Calls have the default timeout of 30 s. Each test fails on all of the seeds 1 to 10.

| load | cost of an event | calls that failed |
|---|---|---|
| 200 workstations each update an object of their own every 5 s | 6 ms | 192 to 365 timed out, and none was refused |
| 48 threads, half of them distant, share 12 objects | 7 ms | 44 to 61 timed out, and 20 to 34 were refused |
| 1,000 workstations update once after all nodes restart. Before it, none failed | 1 ms | 514 to 975 timed out |
| 300 workstations add once to one sum. On objects of their own, none failed | 1.2 ms | 102 to 160 were refused |

The first three break the promise that overload delays or refuses. The last breaks the one that additions never conflict.

**It is a collapse, and no gradual slowing.** On seed 1, the first load's slowest update takes 1.2 s at 3.7 ms an event. At 4 ms, under a third as many commit, and calls time out.
Many of the errors at higher costs say that the gateway fell silent, so clients that reconnect may feed it. That was not traced.

**Wrong guesses.**

- That a hot object's writers need a killed leader or a cold start to wait. With 24 writers at 6 to 10 ms an event they wait as long without a fault, and are refused after their whole timeout while other updates go on. So three rows share a test. That does not prove that [the real runs](../decisions/calls-that-timed-out-in-torture.md) had no other cause.
- That a tenth of a core is enough. With `Program.throttle` on all nodes, 24 threads got no error and no election followed.
- At 0.9 ms an event, two seeds of ten got through one restart. The test has 1 ms, and restarts up to five times.

## Other tests

| issue | test | note |
|---|---|---|
| A busy server whose CPU is stolen keeps its workstations | `StolenCpuTest` | It shows the verdict, on made-up figures, and not the lag. Simulated nodes report no CPU use |
| A full stack spoils later calls | `FullStackTest` | In a fresh JVM, a record's first write leaves `NoClassDefFoundError` for good. Reads, writes and locks of bytes recovered, and `BootstrapMethodError` was not reproduced |
| An alternative of 0.5.0 is damaged | `UnguardedPiecesTest` | It moves a piece to an ordinary slot, and does not run 0.5.0. The offline edit has no test |

## Without a test

- **A running client loses its lock.** It does so in the collapse above, on seed 1 from 4 ms an event. But bare sessions at all three nodes then got at most 7 of 50 read indexes, so the holder was hardly in contact as the promise defines it. While they got all, the lock was kept.
- **Calls return after their timeout.** A simulated client's threads never wait for a core, and freezing the client would show nothing about the library.
- **Rising keys in a table.** 300 writers lost 55% of their attempts at 0.5 ms an event, and about half gave up at 1 ms. The manual allows conflicts on neighbouring keys, and in a table four times as large, rising and spread keys fared much alike.
