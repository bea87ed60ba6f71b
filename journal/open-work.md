# Open work

What Keelson still lacks, and what the next change should know. Each entry in [the index](README.md) has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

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

No goal for speed is shown to be met. The first changes are in, but most were timed only together, locally or in the simulation, since hosts were starved in most runs. So measure first, on a quiet host:

1. **Whether anything got worse.** [On separate servers](measurements/the-speed-changes-on-separate-servers.md) the new build did worse than 0.6.0 in six pairs of six: it carried less at 40,000, and did 12 to 14% less for each core at 26,000. The hosts were starved, more so in its runs, and moves have been limited since. Workstations that are [moved](decisions/the-leader-moves-workstations.md) away from their data are the suspect, and the load on gateways was far less even. Take the moves out if a quiet run confirms that. With [races](decisions/quick-updates-race.md), the plan got fewer changes in starved runs of `peak-b`, and a light `crowd` had slower hot writes in one run.
2. **One run that never reported.** It was the last of six that [timed the changes together](measurements/the-first-speed-changes-together.md), and a hang is not ruled out.
3. **Each change by itself,** and `tool`, `storm`, `silent` and `spiral`. Also the main site's p99 with and without [mirrors](decisions/a-second-site.md).

Then the backlogs. On separate servers the network fills, with workstations' requests and bytes:

1. [Why each request is sent](measurements/why-each-request-is-sent.md) has their bounds. Let a gateway add a page's overflow pages to its answer, and allocate pages ahead.
2. The plan's acknowledgement still waits for its readers, and a starved workstation holds its writers up.
3. One admission rule is not built. [Each limiter](measurements/each-limiter-switched-off.md) is listed.
4. A returning node [counts sooner](decisions/catching-up-without-fetching-twice.md), but p99 still rises fivefold. The [roster of gateways](decisions/a-roster-of-gateways.md) has not run on real processes, and the 1.5 TB trial is not repeated.

Then cost. [The commit path on twelve nodes](measurements/the-commit-path-on-twelve-nodes.md) has its next steps. Every node still stores a record of each commit. Until `upgrade finish` a staged commit takes one more hop, since the messages of 0.6.0 are not converted to rounds. Copyable history files, a cheaper log, restores, typed reads and the client's hand-off between threads are untouched.

Correctness:

- The record of all promises under faults has not been repeated on 0.7.0, and its list has neither the new rules of editing nor the take-over.
- Torture runs on overloaded cores still have calls that time out, [as one of ten seeds did](measurements/ten-torture-seeds.md). None was traced, and none lost anything. Ten new seeds are due on an idle machine.
- [The second test of editing](measurements/second-independent-test-of-editing.md) found seven more silent losses, which are fixed. It did not try rollbacks, imports, offline edits or clients of 0.6.0.
- The second site met the speed changes only in its author's runs. Several of its fixes, and three rules of catching up, have no test.
- [Some tests changed](measurements/tests-that-changed.md), and a lost `CommitResult` is no longer scripted. `FullLinksAndDisksTest.theDisksAreFull` failed on one commit and passes again without a fix, so its rate may have risen.
- `SmallHeapTest.memoryStaysBoundedUnderOtherCollectors` ran out of memory once, on overloaded cores.
- A lasting read error in an index or the log stops a node, and is not repaired from its peers.
- The known issues on offline reads, a full stack and busy carriers are untouched.
- **[An undo in parts](decisions/an-undo-in-parts.md) is built, and is not in the product.** An independent model tester found two wrong results in it.
- The checkers: [the remaining excuses](seventeen-excuses.md), and [the scripts that fail on other seeds](scripts-on-other-seeds.md).

The client's layers: [the split](decisions/splitting-tx-session-and-cache.md) lists what still gets a whole `Tx` or `Cache`. Tables still lie beneath transactions, there are still three loaders, and the shipped code has grown.

The daily tools: [queries, spreadsheets](decisions/a-spreadsheet-that-comes-back.md) and [reverts](decisions/revert-by-field.md) are built. A view of stated age, opening a zone from afar, the object page's search and the names of a save's edits are not. Areas are not begun.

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
