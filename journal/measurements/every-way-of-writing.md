# Every way of writing, in the simulation

## Problem

At 29d122c an editing session's `save` overwrote commits that it had never seen, with no fault at all. It took a hot object, whose writers
defer their numbers, and a save of that same object. The simulation had hot objects and no sessions. The torture run had both, on different
objects. 130,000 seeds and five audits passed.

The simulation also gave every node the true time of day and an endless disk, and took "too old" as a right answer to any question about the
past. So it could not see history being erased, a time leading to the wrong commit, or a small disk being overrun.

## Design

**The way, the guard and the objects are drawn apart** (`Writer`). The ways are `update`, `begin`, a blind write, a save and an undo. The guard is none, a lock
or a claim. In 15% of the runs, four to eight clients begin with a rush of 1 to 3 s on the hottest object, while three threads in ten read it in slow updates.
In 233 of 4,000 runs one object changed 50 times or more within a second.

There is still one oracle. Each new way is translated into what it already checks, a run that saw some values and wrote others:

| way | to the oracle |
|---|---|
| A save | One run that repeats the edits that are left, in order. An edit that `discard` or `redo` should have taken along then fails the replay |
| A display | A read, with the edits' writes laid over it |
| An undo | A run that saw each object as the commit left it, and wrote what was there before. Both come from the oracle's own record. A refusal must name objects that had changed |
| An index | Each key is an object, so a range covers its absent keys. The nodes are taken from the commit request, so that scans and replicas can still be compared |

A counter whose sum is checked at the end would have found the lost increments too, with less code. It was not built, since it says nothing of displays,
undos or what a transaction read.

**The history must be whole unless there is an excuse** (`HistoryAudit`): a small share, a full disk, or a disk lost during the storm
(see below). Excused or not, all from `oldest()` on must be readable. A commit's time must lie between its request and its answer, give or take
the worst clock. A time's commit never changes, and only a wrong clock allows "no single commit" as an answer.

**Clocks** are up to 200 ms apart in half of the runs, and the nemesis steps one or all by up to 30 days either way.

**Drills** follow the storm in about a fifth of the runs, since random faults do not take ten steps in the right order. One replaces every disk or node in turn, under an open
snapshot. The other gives a minority of the nodes small disks, writes three reserves' worth, deletes it, waits for those nodes to resume, and wipes another.

## What it finds at 29d122c

The simulation of a1cd29b was run with the release's jars. A seed stops at its first failure, so each count is a lower bound.

| fault | seeds that fail | first ones |
|---|---|---|
| A save overwrites a commit, through a deferred number | 71 of 1,000 | 24, 27, 41 |
| A write that changed nothing returns another's commit | 841 of 1,000 | 1, 2, 3 |
| A display lists an index wrongly | 45 of 1,000 | 6, 14, 88 |

Seed 24 fails after 1.4 s: commit 21 rests on a value that commit 14 had replaced. With an earlier draft, 28 of 500 seeds found this on the release, and none once
only its repair was added.

The second of these hides all that is checked later. So the other checks were counted with a draft that lacked it, in 3,000 seeds, before the history and the disks were repaired:

| fault | seeds that fail |
|---|---|
| A time leads to a wrong commit, or its answer changes | 268 |
| A commit or its time is too old, though `oldest()` is before it | 172 |
| A full disk goes on storing, past its reserve | 122 |
| A snapshot is lost while disks or nodes are replaced | 29 |

## What it found after the repairs

| fault | how often | now |
|---|---|---|
| A node believed each peer's first pulse, however late it came. With all clocks right, a leader that had just started dated commits over a second early | 3 seeds of 5,000 | Fixed. The first guess, a batch held open by slow followers, was wrong: its test passed unrepaired |
| One lost disk amid crashes loses a commit's record, so `oldest()` jumps past it. One node had applied the commit and crashed before its checkpoint, the second was sent a snapshot of the log, and the third was wiped. The first was then sent a snapshot too, before it had applied its own entry again. No object or old version is lost | 1 seed of 5,000 | Fixed: see [history-that-survives.md](../decisions/history-that-survives.md) |
| If the oldest commits that are kept were dated while all clocks were days ahead, `commitAt` refuses the present until they are dropped too | 1 seed of 4,000 | **Open.** Only a whole history must answer |
| A snapshot that is a few seconds old is lost while nodes are replaced. Both runs that were read had one replica a shard. The move ended before the pin was old enough for a copy | 6 seeds of 4,000: 297, 2054, 2888 | Fixed: the move waits |
| Seeds stopped replaying, since the cache's room depends on when an editing session is collected | Seed 14 of the first 60 | The simulation keeps its sessions |

With those three excuses, seeds 1 to 4,000 pass, in 165 s on five threads. They check over 4,200 whole histories, replace over 800 disks and 800 nodes, and fill 144 disks.

## Wrong guesses

- A save that fails was held to one snapshot. Its edits rightly saw several, and 50 of 400 seeds failed.
- Removing a root that is absent was taken for a write. It writes nothing, so a display rightly shows a colleague's later root.
- Undoing the commit that created the index removed it under other sessions. The index is now created first, and never undone.
- A reserve of 128 KB was overrun when a full node got room again, since each replica then copies a range of up to 1 MiB. A real reserve holds that, so the
  drill allows for it once the deleting begins.
- A time was never to be refused while the clocks were within 200 ms. But a new leader's commits may then be dated before the last leader's, and the refusal is true.
- The present was to lead to the last commit 0.4 s after it. When all clocks go back by less than 2 s, the leader holds its times until they catch up, and `commitAt` follows the
  times that the commits show. 2 of 2,500 seeds failed so. After a step, the check now waits 2 s.
