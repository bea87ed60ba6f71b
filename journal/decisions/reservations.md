# Reservations and their rounds

[hot-objects.md](hot-objects.md) continues this: first attempts now reserve too, and the boundaries have gone.

Figures are single runs of `./keelson bench` with three nodes on 4 cores and the workstations on 8. The machine was shared:
other builds and clusters ran on it, at times on the same cores (load average 12 to 110). Counts can be trusted. Times are
upper bounds, and the "before" runs had the busier machine.

| name | arguments after `--workload spiral --server-cores 4 --server-heap-mb 2048` |
|---|---|
| 20 ms | `--cache-mb 10 --seconds 15` |
| 200 ms | the same with `--compute-ms 200` |
| crowded | `--workstations 100 --objects 200000 --rate 200 --seconds 10`: each home overlaps some 20 others |

## The problem

The first rounds were objects. A request joined the last round that had not begun and wanted one of the same objects in the
same way. That is right for one hot object and readers that are otherwise strangers, and it failed in three ways:

1. **Neighbours shared a round.** Both read the deck plan, so they joined the same round, but one wrote what the other had
   reserved. They ran one after the other while the plan's writers waited for both. A longer round gathers more neighbours,
   which makes the next one longer still, so a backlog never cleared.
2. **Writers waited twice.** The plan's first attempts were parked behind the readers. One of them won. The others came back
   to reserve just after the next readers had been let in: 1.96 attempts, and a median of 101 ms for a 20 ms round.
3. **A retry reserved too little.** It took only what had conflicted, so a neighbour could still cost it a third attempt.

## What changed

- A long body reserves its whole footprint for its second run, and says how long it will hold it.
- Such *patient* turns settle their clashes among themselves first. Only one that is free of other patient turns takes a place in
  the order, so those that a writer waits for all run side by side.
- That place is in the future, so writers go first. It is rounded up to a boundary, so that under writers that never let up the
  readers that are due go together. The round objects and the rule of resemblance went away.
- An update that writes a hot object reserves before it commits, and keeps the turn if it has to run again.
- A gateway does not pass a silent client's request to a new leader, which would give it a new lease.

| run | | tx/s | attempts, mean and most | plan changes/s | their p99 | starved |
|---|---|---|---|---|---|---|
| 20 ms | before | 403 | 1.77, 3 | 50 | 209 ms | 0 |
| | after | 403 | 1.70, 2 | 50 | 81 ms | 0 |
| 200 ms | before | 392 | 1.94, 3 | 21 | 20 s | 712 |
| | after | 405 | 1.92, 2 | 50 | 274 ms | 0 |
| 200 ms, `--plans 8` | after | 413 | 1.92, 2 | 50 | 297 ms | 0 |
| crowded | before | 141 | 1.96, 3 | 19 | 20 s | 992 |
| | after, patient turns in strict order | 102 | 1.80, 2 | 49 | 63 ms | 1,523 |
| | after | 186 | 1.99, 2 | 48 | 72 ms | 11 |

## Passing

Strict order among patient turns saved the plan and cost the engineers: each waits for a neighbour who waits for a neighbour, and
most of the ship stands idle. So a turn may pass one that cannot go yet, until that one has been passed 32 times. A throw-away model
of the crowded ship (rounds of 40 ms, 200 offered a second) chose the number, and agreed with both real runs:

| passes allowed | 0 | 2 | 8 | 32 | 128 |
|---|---|---|---|---|---|
| committed a second | 105 | 140 | 179 | 197 | 197 |

The crowded ship is therefore at the capacity of rounds, and its engineers still queue for seconds. What changed is that their
queue no longer reaches the deck plan.

## Rejected on paper

- **Keep the round objects, and put a clashing reader in a later round.** A writer then waits behind the whole backlog of rounds.
- **Writers always first.** Enough of them starve the readers.
- **A deadline for each reader, without boundaries.** Once the writers' backlog is older than the deadline, that is first come,
  first served again: one writer for each batch of readers.

## Wrong guesses, and what remains

The writers' few lanes were not the cause, and nor was the gateway's 1.5 s wait for a verdict: a commit that is parked for longer is
fenced and sent again, which costs messages but not its turn, and few commits are parked at all now (16 of 8,271 in a `silent` run).

One object's writers go one at a time, each for a grant and two durable rounds. When three clusters shared the 4 cores a commit took
16 ms, 50 changes a second were all that the plan could take, and both the crowded and the 200 ms runs starved. So did one
20 ms run, at 45 ms a commit; the same build and command then held a p99 of 118 ms, at 7 ms a commit. With a plan of 1 MB, which its
writers upload whole, two runs reached 52 and 27 changes a second, and both queued for seconds.

## A fail-over while frozen clients hold reservations

`silent --cache-mb 10 --seconds 5 --kill-node leader` kills the leader within the frozen reservations' lease. Five runs on the busy machine had longest
waits of 2.9 to 20 s, and we looked for something that hung. Nothing did. A new leader stands within half a second and the lease adds one more; the rest was
the deck plan's backlog, 75 changes that drained at little more than the 50 a second that kept arriving. On an idle machine the wait was 2.2 s, and with
[shorter turns](../measurements/server-cpu.md) 1.6 s.
