# Open work

What 0.5.0 still lacks, and what the next change should know. Each entry in [the index](README.md) has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

| area | built | missed, or not begun |
|---|---|---|
| The peak | [A sequencer of its own](a-leader-that-only-orders.md), two-way links, staged batches, even load, [the window](commit-window.md), [fail-over](quick-fail-over.md), [dialling](dialling-and-waking.md) | No figure of the goal is met: [six servers](six-servers.md) says what is next. The leader takes 17 µs a decision. Twelve and 24 servers, simpler bulk commits |
| Changes and hot objects | [Pulled and shared pages](pulled-pages.md), [graces](graces-and-slow-rounds.md), the gateway's table, the three cliffs | `swarm` at 40,000. Bytes are 1.5 to 1.9 times the needed. A pulled read takes two round trips. Pulling saved no CPU. There are more mechanisms than before |
| Size | The history's horizon and pins in the ledger, shared tables, backups in parts, [parallel import](parallel-import.md), maintenance, idle shards | Import does 310,000 objects a second, a rebuild 365 to 410 MB/s, a restore 150 MB/s whatever the nodes (on one machine), a follower 30,000 commits. Full disks, the hour's run, both trials, sizing |
| Distant offices | Bounded rounds for distant readers, and saves in one round trip at the median | Site nodes, `--site-node`, their page and their trial. The p99 is three to four round trips. Measured almost only in the simulation |
| Tools | [Clashes by entry](clashes-by-entry.md), [work that lasts](work-that-lasts.md), [tables and copies](tables.md), baselines, also in backups | `tool` misses the limits, and its CPU was not measured under load. Writers of one value lose up to a tenth of their attempts. `bench features TABLE` times out |
| Fleet | [Rolling upgrades](rolling-upgrades.md), sessions and object pages, the bridge and Python, new addresses, renewal, pins. All [tried from the archives](fleet-by-the-manual.md) | The unit under a running systemd, Excel, Windows, and a program in C# |
| Manual and code | One topic a page, and this journal's index | The audit, one commit's figures, the rewrite, and separating the API of `objects` from its codec |

The first trial of size loads so, from several machines. A failed load needs a new `--seed`, and `peak-a` needs a ship of its own.

    keelson init --shards 200 ADDRESSES
    size="--objects 3500000000 --load-small --workstations 3000 --workload drift"
    ./keelson bench load $cluster $size --slice $I/$N
    ./keelson bench join $cluster $size --name size --slice $I/$N --full-caches 10 --rate 40000

## Leads

- **The capacity simulation misleads unless its delays are uneven.** It promised 44,000 where real machines carried 30,000. Try a change to the plan or the window on real machines before building on it.
- **The simulation's seeds shift with every change to a client or node,** and about every other set of 4,000 has one that fails. Run all 4,000 well before a commit has to pass, and diagnose a seed at the commit where it failed.
- **A scripted test has one seed.** `DeferredValuesTest` passed for an hour beside a fault that three seeds of twelve showed: a commit waited before staging for a deferred one.
  `SixServersTest` passes with some bounds on graces and not with others, and `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` has failed on some commits.
  `DeckPlanTest.distantReadersGoInRounds` fails on two other seeds of eight, and `PeakUnderFaultsTest.aFrozenLeaderIsGotOverInTwoSeconds` on one of 17.
- Three torture runs lost history after `small-disks`, before one node could no longer raise the horizon alone. Only one of their seeds was run again after that (959749; not 811).
  Several runs on overloaded cores had calls time out after 4 s. [Lack of CPU alone does that](calls-that-timed-out-in-torture.md), but not every case is traced.
- Seed 83715 lost history to three faults at once, which is a known issue.
- No independent review has read: the bound on graces, blind writes beside tables, the last changes to the window, two changes to the simulation's `Clocks`,
  and `SixServersTest` allowing 3 s for recovery where it allowed 1.5. `Replica.saveBeforeCounting` has no test that needs it. The replay of older logs beside staged batches was not reviewed.
- [The record check](record-check-of-0.5.0.md) is from before all of the redesigns above.
- Until 0.5.0 is released, `./keelson pin` rewrites its layouts.
- Seed 2550 failed with "a client's call never ends", and the check was wrong. Two bulk loads on a tiny cache made 8,000 fetches of 8 to 12 ms in its 60 s, and one had lost to the other once.
  Two replacements were found too lax by independent model reviews: they credited the load's time to every client, and took one object a second for progress.
  Now every client, the loading ones too, must still read and commit within the minute, and a load that outlasts it must keep to one object for each round trip (`BulkLoad`).
- `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` fails its first case on one other seed of eight. A second leader is probably judged slow during the flood.
- `TortureTest` once had no blind update of an ordinary object, on a machine with a load of 85. A usual run has about 20. Its report was not kept, so a stall is not ruled out.
  Each thread now begins with those updates, and the test, otherwise unchanged, prints its report.
