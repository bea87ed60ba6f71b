# One bound on a client's memory

In 0.2.0 the cache's bound covered pages, and a guess for decoded values. Five other things grew beside it, and each could end in
`OutOfMemoryError`, which takes unsaved edits with it. `SmallHeapTest` has a scenario for each, on a heap of 64 MiB with default options.

| what grew | why | now |
|---|---|---|
| Decoded values | Guessed at twice the stored length. A map of short attributes takes about eight times | Measured by `HeapMeter` |
| Evicted pages | The pool counted a page's array, and kept the page with its large values until every older view had closed | They count with all that they hold, or are emptied |
| Pages that a view had waited for | Weighed when they arrived, and other threads then filled them | Weighed when evicted, after which they cannot grow |
| Arrays of half a G1 region or more | They take whole regions, so an object of 1 MiB takes two on a small heap | Counted so |
| Views of the past | A quarter of the cache for each | Half for all |
| A listener's backlog | All values in one list | In parts, from one account for all watches |
| The cache file's index | Bounded by the file's bytes, and an emptied page has 40 there and 190 on the heap | Bounded by its heap |
| Edits | Only each object's last value counted | All count, and one past the limit is refused |
| The cache of a replaced database | Sessions, locks and watches went on pointing at it | Emptied |

## Measuring a decoded value

| option | why not, or why |
|---|---|
| A larger factor | A mesh in a `Blob` takes 1 times its length and a list of small integers 10 or more. Any factor wastes the cache or overruns it |
| The bytes that the thread allocated while decoding | Counts garbage, needs `jdk.management`, and does not work on virtual threads |
| The codec adds up as it goes | Cheapest, but does nothing for a program's own decoders, nor for what a constructor copies |
| A library such as JOL | The client needs only the JDK, and such libraries need `Unsafe` or an agent to see into collections |
| Follow the fields, with a plan for each class | Chosen. `HeapMeterTest` holds it between 0.9 and 1.5 times the heap that the collector reports |

Shared parts, such as interned keys, count each time that they are reached. That errs on the safe side, and an identity set would cost more than the decoding.

## Evict, wait or refuse

Limits that followed the cache's size would have left a client with a cache of 0 unable to edit. So they follow the heap, and the cache gives way down to half.

The first version had the cache give way to held pages too. That was a loop: a scan evicted pages, which were held, which shrank the cache, which evicted
the working set. `TrafficTest` caught it.

An edit's body is kept for `redo`, with whatever it captured. Measuring that was rejected: a lambda that captures `this` leads to the whole program. So a session
that holds much also looks at the heap itself, and runs the collector once before it refuses. The same collection finds sessions that were abandoned, since they need no closing.

A watch could have given its listener a list that reads lazily. A listener that hands the list to another thread would then have read from a closed view.

## Virtual threads

The two freezes that were reported had one cause. A `ReentrantLock` wakes its first waiter only, and if that is a virtual thread with no carrier, the lock stays
free and everybody else asleep. The cache file's monitor merely pinned the last carrier, as an application's own `synchronized` also does. So taking that
monitor away was not enough. Now every waiter also retries by itself, and nothing that holds the client's lock or the right to write to the socket can lose its carrier at a
monitor or a full socket. The price is a hand-over to a platform thread for each write that a virtual thread starts.

Left as it was: a process's ninth and later connections are read by virtual threads, so that one JVM can stand for thousands of workstations.
