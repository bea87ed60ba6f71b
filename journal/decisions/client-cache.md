# The client's cache

All figures come from `microbench` (its README has the commands) or `./keelson bench`, on a 32-core AMD EPYC that
other builds and clusters kept at a load average of 50 to 106, or 5 to 21 for the reads and the workstations' CPU.
Counts and shares can be trusted. Times are upper bounds. [Scattered reads again](#scattered-reads-again) and [floods](#floods) were measured
on three of the cores, at a load average of 5 to 17.

## Checking a read set without a record of changes

The first plan kept a chain of applied change batches for open transactions to walk. It needed a second way to check
after a gap and for untracked pages, and a rule that held back `Forget` while any transaction might have read the page.
It was not built. A read is still current exactly if the object's newest version is no newer than the snapshot, and each
cached page already has those numbers. So a check compares numbers, for pages verified far enough, and asks the servers
about the rest with `Fetch(since = snapshot)`. Eviction, cold pages, new sessions and the cache file became one case: a
page frozen at a number. Interest in an evicted page (I5) lives in the read set, not at the gateway. The price is a batch
of fetches when a transaction that is larger than the cache must advance.

A related shortcut proved unsafe on paper: filling the client's own allocated page across commits without looking. After
the first commit another client may create in it, below the next snapshot, where validation does not look. Only the
transaction that took the page empty skips the read.

## Layout and reads

A page is one array plus patches, so 2 GiB is some 80,000 arrays.

| nanoseconds a read, and bytes allocated | 5 MB (target 50) | 2 GB (target 300) |
|---|---|---|
| `read`, 32 objects a page | 38 ± 5, 0.3 B | 154 ± 27, 0.4 B |
| `read`, scattered | 184 ± 68, 0.3 B | 1,114 ± 247, 1.1 B |
| `begin` at first, 32 objects a page | 85 ± 19, 33 B | 130 ± 19, 33 B |
| `begin` at first, scattered | 208 ± 74, 38 B | 1,078 ± 233, 80 B |

JMH's 99.9% intervals over 20 iterations in two JVMs (`begin`: 10 in one), default JVM options, whole transactions of 2,048
reads. What `read` allocates is the transaction's own 650 bytes: its read set is the last one's, emptied, and `TrafficTest` shows
that the reads allocate nothing. `begin` also keeps each version that it saw, for its `ConflictException`. It now hands that list and its
read set on when it is closed, and allocates 0.4 B a read. In 5 MB it then took 41 ± 13 ns at 32 objects a page (five iterations).

**Scattered reads missed both targets in these runs,** and [later](#scattered-reads-again) only the second. On this machine, that hour, one dependent load took 175 ns in 8 MB and 570 ns in 1 GB (350
with huge pages). A bare copy of 400 random bytes took 200 to 300 ns in 2 GB, because several overlap. A read follows table,
page, slot entry and value, and is too long to overlap much with the next.

| tried, in alternating 15 ms slices of one JVM (medians) | scattered, 5 MB | scattered, 2 GB | kept |
|---|---|---|---|
| loading the value's likely place while the slot entry is on its way | 124 to 162 | 1,072 to 1,407 | no |
| that, from fields of the page, which saves a pointer | 124 to 134 | 1,072 to 1,544 | no |
| hashing by the product's top bits, not its middle ones | 143 to 111 | 1,079 to 1,010 | yes |
| that, and a read set's table four times as large | 143 to 104 | 1,079 to 973 | no |

Dense reads suffered from the same waiting: a third to a half of a worker's CPU was the reads, at about 300 ns each. After eight
reads in a row from a page, a view now touches every cache line of that page, and of the next at its first read. In two short
runs that took 2 GB from 284 to 138 ns, and from 247 to 188. Loading only the lines needed would take a call that names the objects
first. For dense reads in a bare loop that was no faster (72 against 66 µs for 34 pages).

With a full 2 GiB cache in a 4 GiB heap under G1, 48,000 transactions that replaced 68,000 pages in 20 s saw 39 pauses:
median 21 ms, longest 108 ms. That is over the 10 ms limit for the transactions that they hit. No other collector was tried.
Arrays have [since been reused](pages-and-objects.md#the-collector).

## Scattered reads again

In later runs, on a less busy machine, the same code took 28 to 32 ns for a scattered `read` in 5 MB and 390 to 600 ns in 2 GB. So the first target
is met or missed by the hardware and its load, and **the second is still missed.** Separate JVMs differed by more than any change did, so
the variants below ran `CachedRead`'s methods in one JVM, a class loader each, in alternating 40 ms slices. Figures are medians of 24 slices in
nanoseconds, before and after.

| tried | 5 MB | 2 GB | kept |
|---|---|---|---|
| entries inside the page's one array, which removes `Packed` and its `long[]` from the chain | 32 to 33 | 513 to 504 | no |
| that, and the array in the page table, so that the entry loads beside the `Page` | 32 to 32 | 513 to 505; 480 to 478 | no |
| that, and loading the value's likely place from the table too | | 480 to 499 | no |
| `getMany` of scattered ids loads 64 entries, then 64 values, then reads | 49 to 58, 48 to 57, 51 to 60 | 455 to 371, 475 to 363, 448 to 365 | yes |
| that, with the one array and 32 at a time | 59 to 78 | 478 to 331 | no: the layout saves about 30 more, only here |

The guess that the chain of five loads was the cost was wrong: taking out two or three changed nothing. Address translation is the likelier cost.
With `-XX:+UseTransparentHugePages`, one JMH run took 351 ns against 394 to 488 without. Keys in the table and a cheaper read set were not tried: the benchmark's
pages hardly collide, and all bookkeeping is within the 30 ns that a read takes in 5 MB.

`getMany` allocates an array for each object. Clustered ids cost it the same as before: 96 to 99 ns in 2 GB, against 96 to 97. Its loop over a value's lines
first shared a method with the loop over a page's, and clustered `read` in 2 GB went from 67 to 77 ns. With two loops it is 71 to 73, against 68 to 74.
`prefetch` only fetches pages, and loads no values into the processor's cache.

## A workstation's CPU

    ./keelson bench --workload peak-a --workstations 100 --rate 2000 --server-cores 2 --server-heap-mb 1024 --warm-up-seconds 20 --seconds 8

and `peak-b` at 1,000, with two cores for the workers. Three alternating rounds against the same servers; "before" is the client
and the workers' options of 2ed5f32.

| | µs a transaction, before | after | p99 in ms, before | after |
|---|---|---|---|---|
| `peak-a`, read-only p99 | 737, 650, 698 | 475, 425, 424 | 322, 69, 84 | 21, 7.4, 8.5 |
| `peak-b`, update p99 | 1,181, 1,165, 928 | 626, 651, 605 | 43, 60, 27 | 26, 23, 18 |

The aim was half. The medians fell by 39% and 46%. Of what is left in `peak-a`, about a quarter is the kernel, a fifth is reading
ahead, and 7% is the two cache misses that find each page. Besides reading ahead:

- **Changes are written in place** while no view is open, which is when most answers arrive. Before, they stayed loose (three more
  misses a read) and then had their page copied with a quarter to spare. The guess that this copying was dear was wrong: it was
  0.3% of `peak-b`. The collector's work on the old pages was 60 to 70 µs a transaction, and no collection now fell within the windows sampled.
- **Huge pages** covered only the first 1.9 GB of a worker's 5.7, since Shenandoah asks for them only for its initial heap.
- **A virtual thread's timed wait** woke the JDK's timer thread when set and when cancelled. A wait is now untimed for its first 250 ms.
- **Timers** that fall due within 8 ms share a thread, and an idle client ticks twice for each heartbeat, not 16 times. A process
  of 2,500 idle workstations went from 0.44 to 0.14 cores, their 1,250 heartbeats a second included.

Who reads the socket, with transactions of one or two reads at 4,000 a second. One run each, less the compiler's and collector's threads:

| | µs a transaction | kept |
|---|---|---|
| a virtual thread, the JDK's default pollers | 152 | |
| a virtual thread, `jdk.pollerMode=SYSTEM_THREADS` | 122 | in the workers |
| a platform thread | 127 | for a process's first eight links, since it needs no JVM option |
| that, and transactions on platform threads | 121 | no |

Loading the harness's ledger ahead, and unrolling its checksum, made no difference that a profile showed.

## Eviction

Pages are evicted after S3-FIFO. LRU was not built, since a scan larger than the cache empties it by construction.

| working set, as a share of the cache | 25% | 50% | 75% | 90% |
|---|---|---|---|---|
| refetched after a scan of three times the cache | 0% | 0% | 0% | 2.7% |

## Filling and refilling

1,000,000 objects of 400 bytes, three local nodes, no TLS.

| | measured | target |
|---|---|---|
| cold fill, eight runs | 191 to 455 MB/s, median 234 | 200 |
| loading, one thread / four | 77,000 / 218,000 objects a second | 200,000 |
| restart with a cache file after 1% changed | 1.05% of the bytes, in 1.2 to 1.3 s | under 3% |
| all of them rewritten under an idle client | the cache stayed at 418 MB, and the session held | bounded |

## Stale pages, one at a time

The gateway sends changed values within a byte budget and only marks the rest. The first version (3d2b026) refetched one
stale page per miss. A `spiral` run with far more sharing than Keelworks has (`--workstations 100 --objects 200000 --rate
200`) showed what that does once clients fall behind: a round trip for nearly every page, also while a reservation keeps
others waiting. Now (15145fe) a miss takes the other stale pages along, and a retry fetches what its last attempt read before
its body starts.

| one run each | misses a transaction | requests a transaction | commits a second | attempts, mean and worst |
|---|---|---|---|---|
| one page a miss | 34.4 | 40.5 | 111 | 1.82, 3 |
| together | 1.2 | 9.0 | 141 | 1.97, 3 |

The guess that those round trips were the whole trouble was wrong: the second run still fell behind its 200 a second,
with waits of over 10 s. The cause of the rest was not found.

## Starting on the cache

`read` and `update` start without a sync unless the cache is over a second old, bodies average over 5 ms, or over 40% of
such starts fail. `peak-a` with 100 workstations then made 1.38 requests and 1.04 attempts a transaction. Syncing first
needs at least 2 requests; it was not run for comparison. The thresholds are untuned.

## Floods

An [audit](../measurements/audit.md) ran 3,000 virtual threads on one client, on busy cores, and calls outlasted a 3 s timeout by up to 7.9 s. A thread dump had 2,300 of
them waiting for the session's monitor. `7f2df03` made that a `ReentrantLock`, and overruns of 3.2 s remained.

The audit's program was not kept, so `Trials flood` imitates it. With bodies that compute nothing, no overload that was tried gave an overrun above 0.25 s.
With about a millisecond in each body, and the client's 12 carriers sharing one core with 12 busy loops, it was 6.4 s.

The guess was work under the lock that grows with the calls in flight. It was wrong: in that run the lock was held for 2.2 s in all, preemption included, while threads
waited 14,900 s for it, and the socket's reader up to 4.2 s at a time. The lock wakes one waiter, and the next only when that one has run. Each
woken thread first stands behind the runnable ones, and those were thousands of bodies that could not commit in time. Deadlines fired up to 6.4 s late.

| tried, in floods of 7 s | worst overrun, s | updates committed | kept |
|---|---|---|---|
| nothing | 6.4, 7.0 | 18, 16 | |
| no monitors in `Timers` and `SocketLink` | 7.4 | 9 | no |
| a lock that wakes all virtual waiters at once | 7.2; with no monitors 7.4, 5.2 | 45; 80, 75 | no |
| virtual threads spin for the lock | hung for minutes | 10 | no |
| at most 256 updates at once | 1.2 | 544 | |
| 256 reads and 256 updates, not counting those in their bodies | 5.7 (0.4 with updates alone limited) | 11 (649) | no: a body that waits for a sync lets the next one in |
| 256 of each, and a place lapses after 1 s | 2.0, 2.8, 1.6 | 108, 151, 221 | |
| that, but not while its call waits for a turn | 1.8, 2.7, 2.6 | 261, 383, 86 | |
| that with 128 (floods of 10 s) | 1.1, 2.1 | 520, 419 | no |
| that with 64 (floods of 10 s) | 0.6, 0.5 | 440, 643 | yes |

So `Entrance` lets 64 reads and 64 updates run at once. The rest wait before their bodies, and time out there with `OverloadedException` without
taking the lock. They go in order until the oldest has used half its timeout, and then the newest first. Reads are limited too, since a flood of only reads overran by 4.7 s.

| `Trials flood`, 10 s, with three nodes on the same three cores | worst overrun before, s | after | updates before | after |
|---|---|---|---|---|
| the client and 12 busy loops on one core | 10.0, 10.1, 6.4 | 0.51, 0.42, 0.56 | 5, 64, 12 | 658, 639, 639 |
| the client on all three, no busy loops | 0.52, 1.04, 0.95 | 0.21, 0.18, 0.10 | 1,267, 1,300, 1,154 | 3,892, 3,885, 4,731 |

The price, which was not measured: one client makes at most 64 calls of a kind in the time that one takes, or in about a second if they take longer.
Updates of quiet objects also wait behind those of busy ones. `begin` and `snapshot` are not limited, and the lock still has no deadline.
