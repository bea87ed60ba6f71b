# Staged writes in batches, and what copies cost

## The problem

A commit of `peak-b` takes 2.2 times the floor's server CPU, and the aim is 1.3. A value is copied twelve times through its gateway and one replica, and we had estimated that batches of slices would save a quarter.
**The aim is missed, and that estimate was wrong.**

## The profile

async-profiler on four nodes with TLS, under `peak-b` from 300 workstations. All shared four busy cores and were in a backlog at 1,900 commits a second, so only the shares mean anything. 3,687 samples:

| | % of the nodes' CPU |
|---|---|
| Sending on sockets, with encryption | 15 |
| Polling, receiving and decrypting | 12 |
| The compiler, still at work | 18 |
| The log's thread. Its writes and fsyncs are 7 of these, and encoding 2 | 11 |
| Checkpoints and merges | 5 |
| Decoding all messages | 3.4 |
| A commit's arrival at its gateway | 2.7 |
| Taking staged writes at the replicas, and their answers at the gateway | 1.5 and 1.6 |
| **Every frame that copies bytes, anywhere above** | **under 3.7** |

Decoded values were 19% of what was allocated, and the collector took 0.5%. So slices of pooled buffers could save about 2%, at the risk of a freed buffer reaching the store. **They were not built.**
The cost is in packets, wake-ups and fsyncs.

## What was built

A gateway sends each replica one `Stage` with the parts of many commits, and gets one answer. By arithmetic, a step at the peak has about one commit for each peer, so a batch for each step would save nothing.
A busy gateway therefore lets batches gather for up to 2 ms. An idle one, and a hot object's writer, do not wait.

The answer lists each part's status, and is no bare range. A refusal in a message of its own could be lost, and the range would then acknowledge writes that were never stored.

| gathering, in `./keelson simulate capacity` | of 42,000: p50/p99, ms | the busiest card there | of 48,000 |
|---|---|---|---|
| each step | 29/116 | 96% | 42,873 |
| 1 ms | 29/111 | 95% | 42,718 |
| **2 ms** | 26/95 | 87% | 44,713 |

The simulation has a fifth of the commits, so its batches are a fifth as full, and 1 ms hardly acts there. It was kept at first, and the real runs below are of it. Their batches hardly grew either, and one simulated card later filled at 40,000. So it is now 2 ms, which has not run on real nodes.
On real nodes in an overload a batch had about three parts. Socket writes fell from 2.5 to 2.8 a commit to 2.3, together with [other changes](even-load.md).

In [three later pairs](commit-window.md), gathering cut the batches for a commit from 1.8 or 1.9 to 1.6 or 1.7, and socket writes from 3.3 to 3.6 to 3.1 to 3.3. It carried 22,033 to 24,416 against 19,911 to 22,644.
The window differed too, and below capacity no gain showed. So the gain is small, and not proved.

An independent model review compared the two at 40,000, on four seeds. The p99 was 70, 73, 65 and 59 ms with 1 ms, and 60, 62, 60 and 60 with 2. The busiest card was at 88 to 95%, and 81 to 87%.
Both carried the load. At 10,000 and 20,000 the medians differed by 1 ms at most: a part waits half the period on average, so the step costs half a millisecond. It stays at 2 ms.
On six real servers 1 ms still left 1.07 batches and 2.3 socket writes for a commit, which took 22 ms.

The review also read `StageOutbox`, `Stager`, `StageRequests`, `Commit`, `Intents`, `RoomClaim`, homes and `Layout`, and found no lost data or wrong answer. It wrote no new fault test for them, and did not check the replay of logs.

## Not tried

- Replicas that answer the leader. That saves half a round trip, but adds packets at the leader, whose card is now as full as any in the simulation.
- Staging large commits in these batches after they have taken their turn, in place of bulk credit and parked commits.
