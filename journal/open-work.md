# Open work

What Keelson still lacks, and what the next change should know. Each entry in [the index](README.md) has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

## First

1. **[Two faults at the end of a move can lose history](bugs/a-leaver-had-the-only-copy.md).** It is not fixed, and has no expected-to-fail test. The tests pass only because their seeds take another course on this build.
2. **A take-over can lose baselines and history,** if it comes after a long outage of the link, while the mirrors still fetch their history. The README lists it. The command's warning has not run on real processes.
3. **Whether `drift` is worse than in 0.6.0 at the limit of six servers.** [In two pairs](measurements/where-the-time-goes.md) it shipped 12 to 27% more bytes, and had longer medians. The [priced guesses](decisions/the-price-of-a-guess.md) are suspected, and not shown guilty. `d0e4e14b` is the build without them, and has not run on separate servers.
   The leader also moved 150 workstations a second there. Compare only on freshly loaded ships, and with 20 or more machines for the workstations.
4. **Whether a core does less.** The only long pair of `peak-b` gave [3,168 against 3,493](decisions/fewer-cold-lines.md), on a starved host. Warm reads, and the cost of areas to other clients, were not timed. Nor was `tool` since [queries fetch only their nodes](decisions/opening-a-zone.md), which made three loops of distant queries slower.

## The main job

[Where the time goes](measurements/where-the-time-goes.md) has the tables, and what stands in the way. The limit is each server's network: 23 µs for an exchange, and 1.25 for a KB.

| goal | where it stands |
|---|---|
| No backlog at 40,000 a second | Missed in `drift` and `peak-b` on six servers. With 14 gateways nobody fell behind in `drift`, but its p99 was 227 ms. Twelve servers, `swarm`, `crowd` and `tool` were not run on separate machines |
| 1.6 and 2.2 requests | Missed. By [the counts](measurements/where-the-bytes-go.md), fewer than about 2.0 would cost more in bytes than they save. Overflow pages in a gateway's answer are the best lead |
| The plan | [Lagging workstations](decisions/workstations-that-lag.md) no longer hold the others up, and [a late leader](decisions/a-late-leader-hands-over.md) hands over. It still starves once the network is full |
| A lost leader costs 1 s | Missed: 2.5 s for reads and 5.8 for the plan, at the peak on 238 nodes. Not traced |
| One admission rule | [Two designs lost](decisions/one-admission-rule.md) |
| 1.6 and 3.5 times Valkey | Missed, and Valkey was not run again. [Over half of `peak-a`](measurements/a-servers-cpu-by-thread.md) is the kernel's sockets and the log |
| 1.5 TB | [Carried, with right answers](measurements/the-full-size-again.md), but not without a backlog. No load has run since the leader's relays were mended. Nodes that only store cost four fifths of the CPU |
| A returning node | It counts in 14 to 21 s, but p99 rises 5 to 11 times |
| Cold reads | [3.4 reads a miss](decisions/a-packed-index.md), from 5.4. Not measured in a whole cluster |
| Restores | Unchanged, at 220 to 260 MB a second on one shared disk |

## The rest

- **The second site** meets its figures, [but for one pair's p99](decisions/a-second-site.md). No take-over is possible while mirrors copy and one is down, which has no test. Its `salvage` may rest on an incidental checkpoint.
- **Areas** are built and [independently tested](measurements/independent-test-of-areas.md). [What is open](decisions/areas.md#open).
- **The daily tools** are all built. Python's box query on a large ship takes 5.5 s from afar, against 3.
- **The client's layers** [stand](decisions/the-clients-layers.md). The code of 0.6.0 is about 1,700 lines longer, not 4,000 shorter. There are still three loaders, not all scripts pass on 50 seeds, and `test-fast` took over three minutes on four busy cores.
- **The checks.** [The record](measurements/independent-test-of-the-record.md) says which code it covered. Ten torture seeds and 10,000 simulation seeds are due on the final code. [Some tests changed](measurements/tests-that-changed.md).
- `SmallHeapTest.memoryStaysBoundedUnderOtherCollectors` has twice run out of memory on overloaded cores.
- A lasting read error in an index or the log stops a node, and is not repaired from its peers.
- A node's TLS library ends a connection after 32 key updates in a row. That is among the known costs, and has no test.
- The known issues on offline reads, a full stack and busy carriers are untouched. So are those on starved nodes, sums and distant updates.
- The README is over its 900 words, and the manual over its 20,000.
- The checkers: [the remaining excuses](measurements/seventeen-excuses.md), and [the scripts that fail on other seeds](measurements/scripts-on-other-seeds.md).

## Leads

- **The capacity simulation misleads unless its delays are uneven.** It promised 44,000 where real machines carried 30,000. Try a change to the plan or the window on real machines before building on it.
- **The simulation's seeds shift with every change to a client or node,** and about every other set of 4,000 has one that fails. Run all 4,000 well before a commit has to pass, and diagnose a seed at the commit where it failed.
- **A scripted test has one seed.** `DeferredValuesTest` passed for an hour beside a fault that three seeds of twelve showed: a commit waited before staging for a deferred one.
  `SixServersTest` passes with some settings of the window and not with others, and `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` has failed on some commits.
- Three torture runs lost history after `small-disks`, before one node could no longer raise the horizon alone. Only one of their seeds was run again after that (959749; not 811).
  Several runs on overloaded cores had calls time out after 4 s. [Lack of CPU alone does that](decisions/calls-that-timed-out-in-torture.md), but not every case is traced.
- Seed 83715 lost history to three faults at once, which is a known issue.
- No independent review has read how the window steers. `Replica.saveBeforeCounting` has no test that needs it. The simulation always works in rounds of the log, though a real node does so only above 4,000 commits a second.
- These tests ask less than they did, each since its design changed. `SessionPropertyTest` allows new ids to a redone body that lost a source. [`ReservationsTest`](measurements/review-of-rounds-and-tables.md) promises a slow request no place after 2 s.
  [`UnequalDisksTest` and the torture run](measurements/review-of-disks-and-size.md) follow the new rule for full disks, and the run's excuse for a refusal does not check the shard. [`DeckPlanTest`, `PulledPagesTest` and `TrafficTest`](decisions/busy-pages.md) changed too.
- `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` fails its first case on one other seed of eight. A second leader is probably judged slow during the flood.
