# The torture run: every way of writing, the history, clocks and unequal disks

## The problem

In 0.2.0 an editing session's `save` could overwrite a deferred commit, with no fault at all. The torture run had both saves and deferred commits,
and stayed clean. Its saves wrote only ordinary lists, and only `update` wrote the hot ones. It also never asked whether the history was still there:
`SnapshotTooOldException` was always forgiven, since a full disk may drop history.

So the run now draws the way of writing, the object and what the client holds independently, and reports the commits of each combination.

## What it finds in 0.2.0

The product code is that of `29d122c`, with only a hook for a wrong time of day. All runs shared a 32-core machine with other work.

| run | rig | result |
|---|---|---|
| No faults, 3 nodes, 20 s, seed 1 | that of 0.2.0 | 10,238 updates, no violation |
| The same | the new one | 45,820 updates, the hottest object at 197 changes a second. **417 `LOST_UPDATE` and 1,314 `LOST_COMMIT`**, the first lost within a second of the start. Three of four clients saw a wrong index in a session's display |
| `replace-disks`, 3 nodes, three rounds | the new one | Each round lost history. After the second it began at commit 8,331 of 13,320, and 8,332 could not be read either |
| `clock-step` and `clock-skew`, 45 s | the new one | 104 `WRONG_TIME`. One time led to commit 5,441, and a time 85 ms later to commit 31 |
| `small-disks`, 5 nodes | the new one | A node used 436 MiB under a limit of 204. In another run `oldest()` was 0, and commits 1, 4,595, 9,190 and 13,784 were too old |

With the fix of `save` alone, a run of 30 s without faults had 32,308 updates and lost none. It also showed a fault that nobody had listed: with
right clocks, `commitAt(now)` missed commits that were on their way, so one millisecond led to commit 8,017 and later to 8,019.

The lost commits outnumber the lost updates because the whole abandoned branch of a list counts.

## What it found in the fixes

With the history's and the disks' fixes together, `small-disks` on five nodes never recovered. Both small nodes were "fetching history" for over two minutes, six moves
did not end, and a large node held 972 MiB of history under a share of 512. A node copied its shards for every pin that its history did not reach, and every `asOf` is a pin for
some seconds. Now only a pin that has been renewed for 3.5 s is copied. The same seed then recovered, and the large nodes held 333 MiB at most.
The price is that a pin's first 3.5 s rest on the nodes whose history reaches it.

## Decisions

**Blind writes among appends.** Blind writes had objects of their own, ordered by commit number. On a shared object, each now follows the last append
that descends from the blind write before it. An append to an older value therefore still shows, as a wrong number or a cycle. Watched lists get no blind writes, since a watch is checked by their lengths.

**Undo and indexes.** The checker needs each value to name its writer. An undo writes old bytes again, and an index chooses its own.

| option | verdict |
|---|---|
| Tell equal bytes apart by their commit numbers | No. Asking for a hot object's number stops an update from running on deferred values, which is the path to test |
| Undo only private objects, as before | No. Nobody contends for them |
| An index with a count beside it, and keys that each have one owner | Chosen. A lost update parts the count from the entries, or changes an owner's keys. The price is that a failure names no pair of transactions |

**Wrong clocks.** `libfaketime` would need no hook, but is a native library that each developer must install, and it must be kept off the JVM's monotonic
clock. The node reads the time of day for commits and history in one place, so a file for each process now shifts it, as one already slows its fsync. Certificates are
still checked against the machine's clock, which this does not test.

One wrong clock excuses nothing. While most are wrong, a time may be untrue or refused, but an answer that was given may never change.

Refusals are checked only until most clocks have first been wrong. A stricter check, which forgave only the times that wrong clocks had shown, fails: after clocks had run ahead and been
mended, all nodes were killed, and six times within that outage were refused as having "no sure commit". The cluster cannot tell that gap from a slow clock being put right. That is open.

**How much history must stay.** All of it, until a disk fills or a node's history passes half of its share. Past that half, the older half of the commits may go at each
audit. That is loose, but needs no model of the nodes' spans, and an erased history is far outside it.

## Wrong guesses

- The first `small-disks` passed on 0.2.0. It demanded only that deletions pass and the cluster recover, and both happened. What was wrong was the size: 574 MiB on a disk of 200. The run now checks that too.
  It has not reproduced the deletions that were refused for good.
- That run left its other small disk at 43 MiB. One client goes on creating in one shard, so the load now takes a new client every 8 MiB.
- With four equally hot objects, the hottest had 34 changes a second under faults at a load average of 60. One of them now gets over half of that work.

## Found late

A run of 330 s with all faults on five nodes (seed 21, 473,523 transactions, 24 faults, no lost commit) had one `CALLER_ERROR`. Full disks had dropped old history, and a node that
had just joined was dead. A question about the past then waited out its client's timeout of 4 s, with "No node that has that commit answered". Such a commit is
now [too old](../decisions/history-that-survives.md#too-old-while-a-node-is-dead).
