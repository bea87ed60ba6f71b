# A body that has another thread write

A body that calls `write` on its own thread is refused at once. If it hands that call to another thread and waits, and both touch one object,
each attempt loses to its own side effect. The inner write then commits four times in 30 s before the outer one fails. We left that as it is.
None of the options below was built: each fails on a case that can be stated.

| option | why not |
|---|---|
| Mark the threads that a body starts, with an inheritable thread-local | It misses the usual case, a pool that already has its threads. A pool that grows during a body would have its new thread refused for other callers' work |
| A scoped value | It reaches only threads of a structured task scope, and is a preview in Java 21 |
| Refuse a write to what another of the client's running bodies has read | That is every ordinary race between two threads of one program |
| The same, only if that body's thread is blocked | Honest bodies wait for files, locks and parallel streams. The JVM does not say which thread will complete a future |
| Fail the outer call once it has lost to its own client under a reservation that ran out | It would stop after two inner commits, not none. An honest body that one slow attempt made outlast its reservation looks the same, and commits today |

The library sees the same calls from a body that waits for a writer as from a slow body beside one. The result is safe either way: every inner write is
a transaction that the program asked for, and the outer one commits nothing stale. The guide says to hand the other thread the transaction.
