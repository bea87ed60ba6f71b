# A process's ninth connection could be frozen (K19)

**Found by** an independent model tester, from a limit that the docs admitted. An application computed on virtual threads for 12 s, and its ninth client lost its lock.

**Cause.** Only eight links in a process had platform threads. Later ones were read and timed by virtual threads, which are never preempted. Standby links used up the eight too.

**Fix.** Every link has a platform thread. The second set of timers and the untimed waits, which served only virtual readers, are deleted with their test.

**Test.** `VirtualThreadsTest`, scenario `anyNumberOfClientsWorkWhileThreadsCompute`.

**Cost.** A thread for each client, and a hand-over for each write that a virtual thread starts. That shows only where one JVM stands for hundreds of workstations, as in the benchmark.
