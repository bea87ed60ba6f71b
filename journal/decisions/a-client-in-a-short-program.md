# A client in a program that runs short of threads, files or heap

**This holds.**

Independent model testers found four faults of one kind in 0.6.0: the client assumed a well-off JVM.

## Threads

After two seconds without a thread, a program never saved its cache file again. Each save set the timer for the next, and the timer's task was dropped when no thread could be had. Every other timer could be lost in the same way.

| option | verdict |
|---|---|
| Catch the error at each of the 30 places that start a task | Not built. The next new place would forget |
| Fall back to a virtual thread | Not built. Its carrier is a thread too |
| **The platform never drops a task.** One that finds no thread joins a queue, which the watchdog empties | Chosen. The queue is linked through the tasks, so a full heap cannot keep one out |
| The same for disk work that a commit waits for | Wrong: the commit would return with neither its save nor its note, and a crash would hide it offline. There the caller does the work, and gives up only its protection from a hung disk |

A failed start also kept one of the 256 permits for listeners' threads.

A full heap can end a task midway, so recurring jobs are driven from their state:

| job | driven by |
|---|---|
| The session's tick, and with it dials, heartbeats, locks, revalidation and refills | Its due time, which the watchdog already checked |
| Saves of the cache file | `RecurringTask`: its due time, likewise. Any error counts in `failedCacheSaves` |
| Polls of untracked watches | The tick, in place of a timer and a flag for each watch |
| Threads for watches | The tick, as before |
| A followed query, and its poller | They try again after `OutOfMemoryError`, which used to end them silently |

## Files

The JDK opens its time zone database when a log line is first dated. If that fails, time zones are broken for the whole program. The client now loads them when it connects. Dropping warnings would have hidden the shortage, and would not help a program that logs for itself.
An independent model tester then broke `java.security` in the same way, by a first `connect` during the shortage. `connect` now first opens a plain file, and is refused if it cannot.

## A full heap, and garbage

Edits keep their bodies, which may hold any of the program's objects. So 0.6.0 refused edits once five sixths of the heap were in use, after calling `System.gc()`. With that call disabled it refused a fifth of 1,000 tiny edits, and otherwise it stopped the program.

| option | verdict |
|---|---|
| Drop the rule, and count only the edits' bytes | A program whose bodies hold much runs out of memory, and loses its unsaved edits |
| Measure what a body holds | A body that captures `this` holds the whole program |
| The pools' usage after a collection | A young collection leaves the old generation's garbage in that figure |
| **A reserve that is held softly.** Edits are refused only once the JVM has taken it back | Chosen. No refusal in 1,000 edits under G1 or the serial collector, and no collection is asked for |

The reserve exists only while edits hold over a 32nd of the heap. Two sizes were wrong at first. An eighth of the heap caused 14 full collections under the serial collector, whose old generation is two thirds of the heap; a sixteenth caused one.
The first version made its first reserve only when the heap showed room for it. Under G1 garbage often hid that room, and 7 of 9 runs of one test then ran out of memory, though its first run had passed. The reserve now grows while it is already held softly, which is safe in any heap.
So no threshold is left. One for making a lost reserve again failed both ways: a low one ran Shenandoah out of memory, and a high one refused edits in 1 of 9 runs under G1.
G1 can also take the reserve while the heap is only full of garbage, which refused an edit too early in one run. So a refusal needs two failed fills in a row.

On overloaded cores `SmallHeapTest` still ran Shenandoah out of memory. The client's bound was not broken: two heap dumps had 21 MiB of cache and edits, where 32 are allowed, and as much again that the program's bodies held.
The refusal came too late. The reserve's small parts fitted again in a heap of 64 MiB with about 45 in use, where the program's next array of 1.2 MB did not. A lost reserve is now made again only if twice its size fits, and half of that is let go.

| on four overloaded cores | before | after |
|---|---|---|
| Shenandoah out of memory, in alternating batches | 7 of 36 runs | 0 of 36 |
| An edit refused beside garbage, under five collectors | 0 of 30 | 0 of 30 |
| Full collections in that run, serial and parallel | 67, and 99 to 112 | 66 to 67, and 98 to 114 |

The test's five other cases passed 10 runs each before the change. A body that takes more than the reserve at once can still exhaust the heap.

`System.gc()` remains only at the stated limit of a quarter of the heap, to find sessions that the program has abandoned.

## Large arrays

The cache charged an array what G1 gives it. In a heap of 64 MiB, ZGC gives 2 MiB to one of 270 KB, and Shenandoah 512 KiB. `HeapRegions` asks the JVM which collector it runs.
Charging the worst of all collectors would need no such question, but would cut G1's cache of such objects to an eighth. Charging arrays under an eighth of a region for the region's unused end made a hint evict its own objects, so they count at their size.

**Tests.** `TaskTest`, `RecurringTaskTest`, `OutOfFilesTest` and `SmallHeapTest`.
