# A review of pulled pages

An independent model review of [pulled pages](pulled-pages.md), and of [dialling and waking](../bugs/dialling-and-waking.md).

## A cut-off client could commit a read

Promise 4 asks for an answer to a request made after the commit was called, which for `read` is the end of its body.
A `read` ended on any read index of the last 100 ms, also one asked for before the body, at a hot object or at a pulled page.
Promise 2 held, since that request followed the call. But a client that was cut off in the body committed (`PulledPagesTest.aReadThatIsCutOffInItsBodyDoesNotCommit`).
The torture run cannot see that: `CUT_OFF_COMMIT` needs the whole run to lie in the silence.

Now only a rerun skips its round trip, on the answer to its first run's commit. The price: a read of a pulled page or a hot object takes two round trips, so 480 ms and not 240 at the farthest site.
Three tests that counted one now allow two. One would need a first run on the old copies, with the pages named in its read index.
Also not tried: treating a pulled page as a plain miss, which deletes `pullWithReadIndex` and saves a request, and costs more reruns.

## Does the simulation see a wrong pull?

Mostly it did not. Its pages are too small to earn a pull. Now half of its clients pull a changed page at random, or always (`Platform.forcesRarePath`), which took 100 seeds from about 20 pulls to about 2,500.

| planted bug | seeds of 100 that fail, before | now |
|---|---|---|
| A pulled copy is read past its range | 4 | 67 |
| It vouches for a read past its range | 0 | 23 |
| Going back to push drops the changes that came meanwhile | 0 | 12 |
| An offline view ignores its range | 0 | 3 |
| Its decoded value is used past its range | 0 | 1 |
| A shared page misses one commit as it is brought up | not run | 39 |
| `LoneHolders` finds only a page's first holder | not run | 5 |

Without them, 2,600 seeds showed no stale read or mixed view. Two failed in the checker of times: it missed a lone node's wrong clock between two looks, and counted a drained node's clock. Both are fixed.
Reading found no fault where pulling meets watches, offline views, deferred values, eviction, read-ahead or a new session. Editing sessions, locks and indexes were checked by the simulation alone.

A torture run had no violation and 51 call errors, all of them in calls that overlapped its `kill-all`. An earlier run's 19 can no longer be traced, but an error outside a fault that excuses it would have been a violation.

## The decoder

| a page of 26.6 KB, half of which repeats | µs to compress | to expand | for the client |
|---|---|---|---|
| lz4-java: native, and expanding in plain Java | 11 | 9 | 840 KB, and an automatic module, which `jlink` cannot link |
| compress-lzf | 112 to 150 | 3 | A named module |
| The JDK's zlib, level 1 | 175 | not measured | Nothing to add |

LZ4 is 5% of the servers' samples in `swarm`, so the others would add half again or more. Dropping compression was not measured as a whole, but without that of changes alone `swarm` misses its 1.5 bytes for each needed one.
The library's decoder went into the client (`f8b3611a`) and came out again. It broke programs that link Keelson's modules with `jlink`, which 0.4.0's guide allows, and users gained nothing by it. So nodes compress with the library, and the client keeps a decoder of fifty lines.
Relocating the library into the client's jar was not tried.

`FlowControlTest`'s slow link and a bound on fetched bytes in `KeelsonTest` had values of one repeated byte, so compression had left them next to nothing to check. Their values are now random.

## A lambda that is linked with no stack left

The JVM must repeat a failed linkage for ever, and javac cannot be told to avoid it. It is as old as the client's lambdas, gives an error and no wrong answer, and is a known issue.
So `ErrorsTest` may warm up. It would fail again if a lambda were first reached in its sweep.

## Dialling and waking

Read, and no fault found. The watchdog's check takes no lock, so a stuck client cannot keep another's waiters from their deadlines.
`LifelineTest` leaves out only standbys, and a lifeline is none, so it is as strict about those as it was.

## Profiles

One run each of 20 workstations on four cores of an overloaded machine, in percent of the samples that were not the compiler's. Nothing stood out that could be changed quickly, so nothing was.

| | `swarm` | `drift` |
|---|---|---|
| Workstations: socket calls | 9 | 12 |
| Reading objects, with their misses | 14 | 20 |
| The collector | about 16 | not summed |
| Applying changes | 10 | under 8 |
| Servers: polling and writing sockets | 17 | 25 |
| The write-ahead log | 11 | 18 |
| Reading pages for fetches | 13 | 5 |

In `swarm`, finding differences and heat was another 8% of the servers' samples. A run at saturation is still needed.
