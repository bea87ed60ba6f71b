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
| Manual and code | The manual, [a new user's try](a-first-try-of-0.5.0.md), [the audit](audit-of-0.5.0.md), [one commit's figures](figures-of-0.5.0.md), [packages and names](packages-and-names.md) | Three rounds of figures exist only for `peak-a`, and the follower and import were not timed after their last changes. `Placer` and `Tx` are still too large. The client's `txn` and `cache` have circles of classes |

## Next

Correctness comes first:

- **The two rows on lost work** in the known issues. For the `Ref` that a restore moves, try a clash that tells the user of the new id, as edits of plain bytes already get. For the history, weigh a span by the bytes that its commits replace, as it now is by those that they delete.
- **A second independent test of editing.** [The first](measurements/independent-test-of-editing.md) found five silent losses, and nobody has tried to break their fixes. It did not try fail-overs, saves in doubt or expired history. Nor has anybody tried the fixes that followed [the test of recovery](measurements/independent-test-of-recovery-and-revocation.md).
- **[One of ten new torture seeds failed](measurements/ten-torture-seeds.md),** with two calls that timed out. Its cause is not known.
- The record of all promises under faults has not been repeated on 0.7.0, and its list still has 0.6.0's rules for redo, merge and put.
- A lasting read error in an index or the log stops a node, and is not repaired from its peers. A failed write or folder listing halts it.
- The known issues on offline reads, a full stack and busy carriers have not been touched.
- **[An undo in parts](decisions/an-undo-in-parts.md) is built, and is not in the product.** An independent model tester found two wrong results in it. Its diff also turns two lesser known issues into stated limits.
- Two known issues became stated limits with a refusal, and were not fixed: very many unmarked old sets, and writes past a slow disk's limit.
- The checkers: [the remaining excuses](seventeen-excuses.md), and [the scripts that fail on other seeds](scripts-on-other-seeds.md).

Then speed. [Where the round trips go](measurements/where-the-round-trips-go.md) ranks the waits, and [the benchmark's page](../docs/benchmarks.md) has a recipe that shows a backlog on four cores.

First find what [the correctness fixes cost](measurements/the-fixes-against-0.6.0.md): 1 to 8% of the servers' CPU, and in a third of the runs a whole core of the benchmark's workstations. That core spoils any figure for them.

1. The hop between busy nodes, which grows from 1.2 bare round trips to 6.3.
2. Reservations in `swarm`, which are 90% of its slowest updates.
3. The plan's decision, and its writers' needless first run.
4. Workstations that leave a slow gateway. One machine has not shown that fault yet, since its nodes had CPU to spare.
5. Let a restarted node catch up ahead of new commits, and give the sequencer packed batches.

Every pair of nodes now keeps two connections open, and [pings the quiet ones](decisions/dead-links.md). That has not been tried on a large cluster.

Then the client's layers. [The split](decisions/splitting-tx-session-and-cache.md) lists what still gets a whole `Tx` or `Cache`. The protocol of 0.5.0 is still spoken, and the shipped code has grown.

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
