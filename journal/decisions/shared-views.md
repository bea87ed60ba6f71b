# Threads that share a view, and calls inside a body

## Threads

`refs.parallelStream().map(tx::get)` returned other objects' values. A view has one cursor, so one thread decoded the bytes that another had located,
and the result was cached under the wrong id. The guide allowed handing a transaction from thread to thread, so tying a view to one thread would have
broken correct programs.

`CachedRead.assemblies` in 5 MB ran in one JVM, a class loader for each variant, in alternating 3 ms slices. Figures are the 14th percentile of 150 slices, in
nanoseconds, from two JVMs with the serial collector, on 32 cores at a load average of 30. The third row was a throwaway patch, to price the check.

| | a read | |
|---|---|---|
| no guard | 33 to 36 | wrong values |
| `ViewLock`: a compare-and-set to lock, an ordered store to unlock | 41 to 44 | chosen |
| no lock for the thread that made the view | 34 to 37 | safe only if other threads are refused |

In 1 GB, where a read waits for memory, one run gave medians of 176 without the lock and 178 with it, and 1,347 and 1,333 for scattered reads.
The guess that the lock's cost was lost inlining was wrong: the third row has the same shape and costs almost nothing. Trying the compare-and-set
before the check for reentry changed nothing.

**So a cached read is slower than it was,** by about 8 ns. Two ways to win that back were considered and not built:

- A lock biased to its first thread needs a fence forced on that thread when another arrives. Java offers that only as a side effect, such as of taking a stack trace.
- A separate cursor and read set for other threads leaves the first one unlocked. But those threads could not advance the snapshot or write, so it would serve only `read`, beside the lock.

The typed layer has a second lock, for operations of several steps such as a change to an index. It is not held while `modify` calls the application, which
may wait for threads that need it. Two threads that modify one object are refused instead.

### A lock that an overflow left held

`CaughtErrorTest` once hung for good. `ViewLock.close` called nothing, and was thought to need less stack than `acquire`. But the compiler inlines `acquire`, and
leaves `close` a real call on the path of an exception, so that call overflowed. An independent model review showed it in 9 runs of 9 by keeping `close` from being inlined, against 0 of 3 otherwise.
Any call can overflow, so the lock is now released by a store to a field in a `finally`. That also restores the holder that was, so there is no depth to get wrong.

| instead | why not |
|---|---|
| `synchronized`, which the JVM releases | A view waits for fetches under its lock, which pins a virtual thread's carrier on Java 21 |
| One method that takes a lambda | It allocates where it is not inlined, and a cached read must not |
| Probe the stack first | That is many calls for each cached read. The typed layer's lock and the editing session's, which had no protection, do that now, as the client's did |

## Calls inside a body

A `write` inside a body committed again at each rerun, and made the outer one conflict. Such calls are refused. A nested `read` repeats harmlessly, but an
update that wrote what it returned could lose another's update.

| a nested `read` could | but |
|---|---|
| be refused | programs that call a method which reads would stop working |
| join the outer transaction | it would show uncommitted writes, also to unrelated tasks that a waiting pool thread runs |
| run alone, and add its reads to the outer update's | chosen: it returns what it did before, and the commit is validated |

A body is known by its thread. A call that it hands to another thread cannot be told from an unrelated one, and is not refused.
