# `oo7` against 0.6.0

**The question.** [0.7.0's hot T1 took 5 to 42% longer](the-figures-of-0-7.md) than 0.6.0's, and T2b was slower in all nine timings. Is it the library, or the benchmark's tracing of waits?

**The answer.** It is not the tracing: `oo7` uses plain clients, and its sources are the same in both releases.

- **T1's warm path had not changed in any way that a profile shows.** It allocates the same 81 MB in both, and `checkMayRead` is not on it. One build's traversals differ by a third from JVM to JVM, so single timings could not tell.
- **T2b was up to a sixth slower.** The check that added references have targets takes 3 to 4%, and a put's further checks about as much.

Both are now level with 0.6.0, within a noise of about 5%. The checks stay, and two other things became cheaper.

| change | why |
|---|---|
| A decoded list holds its elements directly (`FixedList`) | A warm traversal mostly waits for memory. An unmodifiable view of an array's list was three objects in a row, and iterating took a fifth of T1 |
| A transaction keeps its writes by page (`WritesByPage`) | Each visit of T2b looked in a hash map of boxed ids five times, which took 9% |

## Method

[A patch of the benchmark](oo7-repeats.diff) repeats each traversal on fresh clients of one node, and prints medians. It applies to both releases, and checks every answer. All were right.

On 32 cores, six JVMs ran side by side for four rounds, alternately of `4de1b10a` and of this build. Half of the latter had the old lists, and none had the writes by page. Each figure is the median JVM's, in ms, for three runs.
The virtual CPUs waited for 2 s in 0.6.0's first run, and for 91 to 131 s in the second and third pairs.

| | T1, second traversal | T1, later ones | T2b, hot |
|---|---|---|---|
| 0.6.0 | 360, 440, 416 | 318, 371, 385 | 2,475, 3,066, 3,199 |
| Before | 354, 488, 440 | 329, 323, 381 | 2,314, 3,588, 3,546 |
| With the lists | 313, 436, 413 | 293, 437, 334 | 2,363, 3,409, 3,295 |

With both changes, seven pairs ran **on a busy machine,** each pair at the same time, for three rounds. These are ratios of the traversing thread's CPU time to 0.6.0's:

| | the pairs | geometric mean |
|---|---|---|
| T1, cold | 1.11, 0.91, 1.10, 1.05, 0.98, 0.86, 0.96 | 0.99 |
| T1, second traversal | 1.12, 0.92, 0.78, 0.99, 1.10, 0.97, 0.96 | 0.97 |
| T1, later ones | 0.94, 1.02, 1.16, 1.11, 1.15, 0.80, 0.88 | 1.00 |
| T2b, cold | 1.00, 1.01, 1.05, 0.99, 0.84, 0.86, 0.96 | 0.96 |
| T2b, hot | 0.86, 1.10, 0.99, 0.88, 0.81, 1.19, 0.94 | 0.96 |

The writes by page were not timed by themselves, nor on a quiet machine. The cache of a fifth was not compared again.

## Wrong guesses, and what is left

- One profile blamed `Eviction.chargeDecoded` for a microsecond of each decode. The next JVM's did not. In inlined code the profiler also gave a hash map's cache misses to `WriteSet.encode`, which does nothing there.
- `List.of` would be as flat, but it refuses nulls and throws on `contains(null)`. `Stream.toList` takes them, and would add a stream to each decode.
- **`StackHeadroom` costs as much as decoding a small record,** since keeping the value takes the client's lock. That is about a fifth of a cold T1, and 4% of T2b. 0.6.0 has it too.
- A put decodes twice and encodes twice, to see that nothing is lost. That is about 30% of T2b.
