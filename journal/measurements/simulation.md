# The simulation

## Problem

The wrong answers that matter need several rare things at once, such as a lost reply, a wiped disk
and an election. Real processes reach few such moments in a minute, and never the same one twice.

## Design

One thread runs a whole cluster from one seed: the real `NodeCore` of each node behind a simulated
`Host`, and the real client behind a simulated `Platform`. Every message and log record goes through
its codec. A digest of all of them, with their times, shows that a seed replays exactly.

    ./keelson simulate --from 1 --seeds 100000 --counts
    ./keelson simulate replay 7        # every message and fault, then the failure

A seed draws 1 to 7 nodes, tiny sizes for everything in `Tuning`, 2 to 5 clients of 1 to 3 threads
with caches down to nothing, and a mix of calls and faults from which some kinds are left out.
`Seat` and [`Writer`](every-way-of-writing.md) list the calls and `Nemesis` the faults. After 1 to 16 s of faults all is mended, and `Audit`
demands recovery, a commit from every client, up-to-date watches, replicas equal to the history and,
in a fifth of the runs, no garbage. In 8% of the runs every disk is also rolled back to one moment;
after that, no call may return having seen the lost history.

**Client threads are continuations.** The client blocks, so its threads must be suspended. The JDK's
internal `Continuation` does that on the scheduler's own thread, and a crashed client is just
garbage. It costs one `--add-exports`. Handing a baton between virtual threads would avoid that, but
was not built. One trap: a continuation that suspends takes along a monitor that its *caller* holds,
which hung the first replay test.

**Commit numbers are a witness, not a source of truth.** Each written value names its run. The oracle
replays the commits in the order that the servers claim and checks every read of every run against
it, thrown-away runs too. It then places each call in real time. That is far cheaper than a search
for cycles, and a wrong number fails the replay. The torture run's checker uses no server's number.

## What it found

| fault | how | fixed in |
|---|---|---|
| After a whole-cluster restart, a voter added since the last checkpoint had no address. If its disk was empty too, the group never re-formed | one seed in 6,000 | d9dcca0 |
| A client that stayed on one gateway while all nodes were replaced knew no address once that one left | one seed in 4,000 | 605a6ff |
| A client with a tiny cache fetched a page each time that a bulk transaction turned back to it: thousands of round trips | a call that outlasted the audit's patience | see below |

All stopped progress. No seed has shown a wrong answer from the product. The two ways to lose a
commit were found by the [model](rejoining-model.md), before the simulation ran.

The other failing seeds were the simulation's own mistakes: founding on a node that does not vote, a
read into too small a buffer, a checkpoint slowed to hours, a staging limit below one transaction, and
a drain that landed after the audit had begun.

[broken-invariants.md](broken-invariants.md) shows that the checks can fail.

## Changes to the simulation after it failed

Each was read again later, to see whether the test or the product had been wrong.

| commit | change | verdict |
|---|---|---|
| f9fb128 | Gave bulk loads only to clients with a large cache, and made that cache four times larger | The product was at fault. Both are undone, and a transaction now keeps the last 4 MiB of pages that it fetched. Keeping them in the cache instead was rejected: eviction under an open transaction would no longer have been tested |
| e2624d7 | Waits for the operator's changes before the audit | The test was wrong: it gave the clients their addresses while its own drain was still to land. But the wait added up to 12 s to the 90 s allowed for recovery, so recovery is now demanded before it as well |

## Results

Seeds 1 to 100,000 passed at e2624d7, in 623 s on 8 threads of a busy 32-core machine.

| | |
|---|---|
| simulated time | 485 hours |
| faults drawn | 2,857,910 |
| node crashes | 962,350 |
| disks wiped or rolled back, within the promise | 142,756 |
| runs with every disk rolled back | 8,170 |
| calls that returned, read-only and ordinary | 4,912,729 and 6,647,307 |
| commits with writes, as the gateways counted | 4,868,201 |
| calls that ended in doubt | 57,287 |

An earlier attempt, at f9fb128, was stopped when seed 61,983 failed, with a client stranded by a late
drain.

With bulk loads given to every client again, seeds 100,001 to 130,000 passed. The hang had been rare:
seeds 1 to 12,000 passed without the repair too, so a scenario now counts the fetches.

The tests run 500 seeds a core, on 8 cores at most. On 2 cores the module's tests took 63 s.

## Not covered

- The real host: sockets, TLS, the store and the log's files. The torture run has those.
- Races within the client between two points at which a thread may wait, its lock-free reads above
  all. Threads take turns only at those points.
- Backup and restore, revocation, zones, a node that changes its address, and disks rolled back to
  different moments beyond the promise.
- Transactions over a few megabytes, and load near the bounds.
- A client that is cut off while every node that it knows is replaced stays lost. The simulation
  restarts such a client with new addresses, as its user would have to.
