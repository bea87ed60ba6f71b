# Checks that had grown lax, and tests on a starved machine

## Bulk loads in the simulation

Seed 2550 failed with "a client's call never ends", and the check was wrong. Two bulk loads on a tiny cache made 8,000 fetches of 8 to 12 ms in its 60 s. A wrong check may only be replaced by one as strict, and independent model reviews found gaps in four tries.

| replacement | what could hide in it |
|---|---|
| More time for each object of a load | Any stall of that length |
| Only while each load passes an object a second | A crawl. Its time was also credited to every other client's recovery |
| The same, with limits on each load's time and reruns | The same |
| All clients are probed within the minute, and a load that outlasts 55 s keeps to one object a round trip | A hang before 55 s, and a client that its load leaves wedged |
| Its pauses also total at most 5 s, and all are probed again afterwards | Accepted. A crawl that ends before 55 s still passes, as it did for short loads |

The 5 s were not the first choice: with none, that seed failed on a pause of 2.3 s between its last write and its first read.

Distant clients then failed it, since a step was allowed 12 ms. A step now also gets the client's distance, and a late probe 40 of its round trips, as it reads 30 objects one by one.
An independent model review accepted that: nothing changes for a near client. A distant one's late probe may waste up to those round trips unseen.

Seed 510022 failed it with a client 60 ms away, whose tiny cache took one call's objects 24 pages at a time. The check saw no step for over a second, though each round trip brought an answer.
Such an answer is now a step, at the same pace. [An independent model review](review-of-disks-and-size.md) held those answers to one page for each object.

## Clocks

After commits could be undated, the simulation's `Clocks` timed a round trip by the leader's time of day, so a step of that clock excused its own size. It also excused undated commits at the start of each round.
Both are closed, and `ClocksTest` again loses the messages that carry times. Within an hour the stricter check found a real fault: a commit that joined an open batch was dated before it was sent.

## Backups in the torture run

Seed 77031 reported a torn commit in a backup. A backup with baselines holds those first and then the changes since, and the check ignored the deletions among them. It now applies them.
An independent model review found that as strict. Sixteen backups with 18,000 deletions passed, and failed in the same way once the deletions were ignored again. The first file had not been kept.

## Tests that asked less than in 0.4.0

| what had been lost | restored | result |
|---|---|---|
| A stuck fsync ended after any recovery, however brief | The host of 0.4.0: it ends only if the disk works when it is next looked at | All scripts pass |
| `LogReadsBesideDeadNodeTest` | The same scene. Its 64 questions used to wait for the dead node, and must now all be answered at once | Passes |
| `ReliefTest`: a failed leaver beside a failed and a dead replica | A third case, in which the leaver has no room for a value | Passes |
| `HistoryTest`: reads and scans of what only a dead node has, or one shard of four nodes has outgrown; the answers after a dead node returns | As they were, but what is before the horizon is too old at once | Pass |
| `HistoryTest`: a pin that meets a disk which cannot even checkpoint | A second case | It failed, since other fetches now end before the pin's begins, and were not saved yet. 0.4.0 also counts those as lacking. The disk now fills once they are saved |
| `HistoryTest`: a recent time is found while only a dead node has the old commits | As it was | **It failed.** The search began in the middle of the whole history. It now goes back from the newest commit, 16 times further at each step, which costs an old time up to seven more calls |

A time can still be unavailable if such a commit lies within 16 times its distance from the newest.

## Two failures on a starved machine

The whole suite ran beside eight other jobs, at a load of 85 on 32 cores. We thought that `nice` favoured it. But Linux shares the CPU between sessions first, so its hundreds of threads together had one job's share.

- `TortureTest` had no blind update of an ordinary object, where a usual run has about 20. Its report was not kept, so a stall is not ruled out. Each thread now begins with those updates, and the test prints its report.
- `MovingGatewaysTest` saw one client reconnect. A node that is silent for 4.5 s would explain it, but that was not traced. The test is unchanged, and the same commit passed once the suite had its share of the CPU.
