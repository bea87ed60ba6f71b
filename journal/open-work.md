# Open work

What Keelson still lacks, and what the next change should know. Each entry in [the index](README.md) has its own list of what is left. Bugs are in the [known issues](../README.md#known-issues).

| area | built | missed, or not begun |
|---|---|---|
| The peak | [A sequencer of its own](a-leader-that-only-orders.md), staged batches, even load, [the window](commit-window.md), [rounds](rounds-of-the-log.md), [fail-over](quick-fail-over.md), [lapsed locks](lapsed-locks.md) | `peak-b` [has no slack on six servers](the-peak-on-quiet-servers.md), and twelve end at 55,000. [All goals for servers' CPU](peak-goals.md). 24 servers, and [simpler bulk commits](bulk-turns.md) |
| Changes and hot objects | [Pulled](pulled-pages.md) and [busy pages](busy-pages.md), the gateway's table, the three cliffs. The plan keeps its rate up to capacity | The tails of `drift`, `crowd` and `swarm` on separate machines, and typed runs there. Bytes are 1.5 to 1.7 times the needed in `drift`. There are no fewer mechanisms than before |
| Size | The history's horizon in the ledger, [no growth](no-growth.md), backups in parts, parallel import, the hour's run, [both trials](trials-of-size.md) | Import's rate, restore's growth, bytes to disk and cold misses: see [the table](size-goals.md). The trials missed the limits, and were not repeated with [enough machines for the load](the-load-was-the-bottleneck.md) |
| Distant offices | [Site nodes](site-nodes.md), and [a bounded share for slow updates](a-third-for-slow-updates.md). [The trial](sites-on-separate-machines.md#the-third-try) was carried at 40,000 | The distant p99 and the plan's are over two long round trips |
| Tools | [All of the features](a-cad-tools-checklist.md), and [`tool`'s tail](the-tail-of-tool.md) | Crowds on one sum or on rising keys lose over one attempt in twenty. A raw `overwrite` reads one cached root, also without tables |
| Fleet | [Rolling upgrades](rolling-upgrades.md), sessions and object pages, the bridge and Python, new addresses, renewal, pins. All [tried from the archives](fleet-by-the-manual.md) | The unit under a running systemd, Excel, Windows, and a program in C# |
| Manual and code | The manual, [a new user's try](a-first-try-of-0.5.0.md), [the audit](audit-of-0.5.0.md), [one commit's figures](figures-of-0.5.0.md), [packages and names](packages-and-names.md) | Three rounds of figures exist only for `peak-a`, and the follower and import were not timed after their last changes. `Placer`, and the client's `Session` and `Tx`, are still too large. The client's `txn` and `cache` have circles of classes |

## Next

Correctness comes first:

- Work through the known issues in their order.
- **A redo keeps ids in fewer cases than 0.5.0 promised,** and can still mislead a later edit. [No rule ends both](no-rule-for-ids-suits-every-body.md), short of a key that the program gives each creation.
- **Also narrower than 0.5.0:** [a default may be stored](a-default-was-stored-though-nobody-set-it.md) where the library cannot tell who set it, some nested records need two `put`s, a merge has no base in more cases, and `addIndex` refuses a key that a constructor supplies.
- **Fixes that are left to try:** [two drops in a merge](a-merge-hid-a-lost-field-behind-a-shared-one.md#still-open), [a jump in the round trip](a-jump-in-the-round-trip-ends-a-lock.md), revocations that the authority signs, a rehearsal that asks 0.5.0 for revoked names, and a note of the last commit away from the cache's disk.
- [Starved nodes](starved-nodes-collapsed.md) still fail some calls, and [a restarted node](a-restarted-node-never-caught-up.md) does not catch up under load. Large undos and imports are still refused.
- [The testers' page](testers-of-0.6.0.md) lists the changes that nobody has tried to break, the programs that lack three passes, and the leads.
- The checkers: [the remaining excuses](seventeen-excuses.md), and [the scripts and the torture seed that fail](scripts-on-other-seeds.md).
- The fixes added far more code than they removed. Session files across copies and restores, `Bookkeeping`, `Counterparts`, `Carriers`, `NestedAbsences` and `Backfill` are where a simpler rule would gain most.

Then speed:

1. Spread workstations by their gateway's lag, and not only by their writes. One slow server sets the p99 of every run on virtual machines.
2. Reserve later in `swarm`, and [cap a slow round](capped-site-holds.diff). Both tails are waits for reservations.
3. Let a restarted node catch up ahead of new commits, and give the sequencer packed batches.

## Leads

- **The capacity simulation misleads unless its delays are uneven.** It promised 44,000 where real machines carried 30,000. Try a change to the plan or the window on real machines before building on it.
- **The simulation's seeds shift with every change to a client or node,** and about every other set of 4,000 has one that fails. Run all 4,000 well before a commit has to pass, and diagnose a seed at the commit where it failed.
- **A scripted test has one seed.** `DeferredValuesTest` passed for an hour beside a fault that three seeds of twelve showed: a commit waited before staging for a deferred one.
  `SixServersTest` passes with some settings of the window and not with others, and `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` has failed on some commits.
- Three torture runs lost history after `small-disks`, before one node could no longer raise the horizon alone. Only one of their seeds was run again after that (959749; not 811).
  Several runs on overloaded cores had calls time out after 4 s. [Lack of CPU alone does that](calls-that-timed-out-in-torture.md), but not every case is traced.
- Seed 83715 lost history to three faults at once, which is a known issue.
- No independent review has read how the window steers. `Replica.saveBeforeCounting` has no test that needs it. The simulation always works in rounds of the log, though a real node does so only above 4,000 commits a second.
- These tests ask less than they did, each since its design changed. `SessionPropertyTest` allows new ids to a redone body that lost a source. [`ReservationsTest`](review-of-rounds-and-tables.md) promises a slow request no place after 2 s.
  [`UnequalDisksTest` and the torture run](review-of-disks-and-size.md) follow the new rule for full disks, and the run's excuse for a refusal does not check the shard. [`DeckPlanTest`, `PulledPagesTest` and `TrafficTest`](busy-pages.md) changed too.
- `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` fails its first case on one other seed of eight. A second leader is probably judged slow during the flood.
