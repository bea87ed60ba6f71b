# Open work

What 0.5.0 still lacks, and what the next change should know. Each entry in [the index](README.md) has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

| area | built | missed, or not begun |
|---|---|---|
| The peak | [A sequencer of its own](a-leader-that-only-orders.md), two-way links, staged batches, even load, [the window](commit-window.md), [rounds](rounds-of-the-log.md), [fail-over](quick-fail-over.md) | No figure of the goal is met, [on six servers](real-traffic-on-six-servers.md) or [for CPU](cpu-of-a-read.md). Rounds gained only in the simulation. Runs of five minutes, `peak-b` on twelve and 24 servers, [simpler bulk commits](bulk-turns.md), and the locks that a herd loses |
| Changes and hot objects | [Pulled](pulled-pages.md) and [busy pages](busy-pages.md), the gateway's table, the three cliffs. Graces were tried and deleted | On separate machines the plan starves in `swarm`, and mostly in `drift`. Bytes are 1.5 to 1.7 times the needed. There are no fewer mechanisms than before |
| Size | The history's horizon in the ledger, [no growth](no-growth.md), backups in parts, parallel import, the hour's run, [both trials](trials-of-size.md) | The trials missed the limits. So do import, restore, a follower, bytes to disk and cold misses: see [the table](size-goals.md) |
| Distant offices | [Site nodes](site-nodes.md), and bounded rounds for distant readers | The distant p99 is over two round trips. In [the trial](sites-on-separate-machines.md), 3,000 distant workstations fell 40 s behind and starved the head office's plan |
| Tools | [All of the features](a-cad-tools-checklist.md) | `tool` misses the limits, for no known cause. A raw `overwrite` reads one cached root, also without tables |
| Fleet | [Rolling upgrades](rolling-upgrades.md), sessions and object pages, the bridge and Python, new addresses, renewal, pins. All [tried from the archives](fleet-by-the-manual.md) | The unit under a running systemd, Excel, Windows, and a program in C#. The clients' floor has three faults beside site nodes |
| Manual and code | One topic a page, the changelog, and this journal's index | The audit, one commit's figures, the rest of the rewrite, and separating the API of `objects` from its codec |

## Next

**`UnequalDisksTest.replicasLeaveFullNodesForThoseWithRoom` fails now and then, and is not fixed.** It failed one of four whole runs since [no growth](no-growth.md), on an otherwise idle machine. A passing run says nothing about it.
Perhaps the room of replicas that have left is cleared late, or several moves to one small node overshoot together. Fix the node, and leave the test's bound alone. Then:

1. Medians are [12 to 17% longer than in 0.4.0](against-0.4.0-on-one-machine.md). Time rounds of the log and a follower's longer batches apart, and delete what does not pay.
2. Find what the busiest workstations of `drift` wait for on separate machines. Each runs four transactions at once, so it falls behind for good once they average 90 ms.
3. Find why distant workstations starve the plan, and why one full node can still stop a shard in the torture run.
4. Hot objects' writers once [waited 8.7 s after a fail-over](calls-that-timed-out-in-torture.md), while others went on.

## Leads

- **The capacity simulation misleads unless its delays are uneven.** It promised 44,000 where real machines carried 30,000. Try a change to the plan or the window on real machines before building on it.
- **The simulation's seeds shift with every change to a client or node,** and about every other set of 4,000 has one that fails. Run all 4,000 well before a commit has to pass, and diagnose a seed at the commit where it failed.
- **A scripted test has one seed.** `DeferredValuesTest` passed for an hour beside a fault that three seeds of twelve showed: a commit waited before staging for a deferred one.
  `SixServersTest` passes with some settings of the window and not with others, and `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` has failed on some commits.
  `DeckPlanTest.distantReadersGoInRounds` fails on three to five other seeds of ten, and `PeakUnderFaultsTest.aFrozenLeaderIsGotOverInTwoSeconds` on one of 17.
- Three torture runs lost history after `small-disks`, before one node could no longer raise the horizon alone. Only one of their seeds was run again after that (959749; not 811).
  Several runs on overloaded cores had calls time out after 4 s. [Lack of CPU alone does that](calls-that-timed-out-in-torture.md), but not every case is traced.
- Seed 83715 lost history to three faults at once, which is a known issue.
- No independent review has read how the window steers, or the replay of older logs beside staged batches. `Replica.saveBeforeCounting` has no test that needs it.
- These tests ask less than they did, and should be tightened or confirmed. `SixServersTest` allows 3 s for recovery where it allowed 1.5, and `CommitWindowTest` waits 12 s for refusals where it waited 8.
  `ReliefTest` has lost a failed leaver beside a failed and a dead replica. `SessionPropertyTest` allows new ids to a redone body that lost a source.
  [`DeckPlanTest`, `PulledPagesTest` and `TrafficTest`](busy-pages.md) changed with the design. [The simulation's checks](lax-checks.md) were reviewed.
- [The audit](audit-of-0.5.0.md) lists what it did not check. On overloaded cores its distant writers make updates time out.
- Until 0.5.0 is released, `./keelson pin` rewrites its layouts.
- `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` fails its first case on one other seed of eight. A second leader is probably judged slow during the flood.
