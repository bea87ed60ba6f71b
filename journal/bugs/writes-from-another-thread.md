# A body that has another thread write

A body that calls `write` on its own thread is refused at once. If it hands that call to another thread or connection and waits, and both touch one object,
each attempt loses to its own side effect. No answer is wrong: every inner write is a transaction that the program asked for, and the outer one commits
nothing. But in three such programs on a local cluster the inner write committed 7 to 12 times, and after 34 to 40 s the error advised running it again.

The call itself cannot be refused, since the library sees the same calls from a body that waits for a writer as from a slow body beside one.

| option (only the last was built) | why not, or why |
|---|---|
| Mark the threads that a body starts, with an inheritable thread-local | It misses the usual case, a pool that already has its threads. A pool that grows during a body would have its new thread refused for other callers' work |
| A scoped value | It reaches only threads of a structured task scope, and is a preview in Java 21 |
| Refuse a write to what another of the client's running bodies has read | That is every ordinary race between two threads of one program |
| The same, only if that body's thread is blocked | Honest bodies wait for files, locks and parallel streams. The JVM does not say which thread will complete a future |
| Fail the outer call once it has outlasted one reservation | An honest body with one slow attempt looks the same, and should commit |
| **Fail it once it has outlasted two** | Chosen |

A retry reserves its objects for eight times as long as the body last took, from 100 ms to 10 s. The inner write waits for that to run out, so such a body
outlasts every reservation. An honest one would have to slow down eightfold, or to over 10 s, twice, not counting its waits for the cluster, and would then get a `ConflictException`,
which is safe to retry.
