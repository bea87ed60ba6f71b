# Open work

What Keelson still lacks, and what the next change should know. Each entry of [the journal](README.md) has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

## Bugs

- **The first table of the known issues** has the losses, wrong answers and leaks. Most have a fix left to try. The roots' names need [buckets for each area](decisions/a-group-gets-its-own-roots.md), and a large undo's sums an atomic undo.
- **[The testers of the fixes](measurements/independent-tests-of-0-8.md) all found bugs,** and left leads. Their own repairs have had no tester, and the record has not been repeated on the fixes.
- **No fix has been tried** for [seven bugs at the limits](bugs/open-at-the-limits.md).
- **Known by reading, with no test:** a restore's leap covers 16 take-overs. After a take-over a shard has one whole copy until the others catch up. A mirror that restarts during `take-over` can admit a revoked client until the command ends. Groups share the bound on clients with locks, and can confirm a baseline's name by guessing it. A group's large undo must end within the history.
- **Tests to build:** areas in the random simulation; take-overs, slow mirrors, self-repair and failing system calls in the torture run; a rolling upgrade from 0.6.0, which the manual still promises.
- **Tests to give back their strictness:** unequal nodes, the seeds that were cut, the lost `CommitResult`, both ways to create and write, and a view's age after a rewind. About a dozen scripts pass only on some seeds. The model of a widened link between sites [has no test of its own](measurements/review-of-the-tests-changed-for-speed.md), and two-site seed 476 has not run since it was mended. The torture checker can raise a false alarm across machines with skewed clocks.
- **The latest changes need testers.** None has tried those for speed: [reservations](decisions/changes-go-first.md), [moves and hand-overs](decisions/a-move-has-a-price.md), [merges and the trash](decisions/smooth-background-writes.md), [the wait for the log](decisions/a-hiccup-stays-a-hiccup.md), [threads](decisions/gateways-share-a-thread.md) and [batches](decisions/longer-batches-for-updates.md).
  Nor has one tried the fixes of rollbacks, promotions, salvage and regrants, with backup format 6. One tester of the fixes of undo, copies and tables found five faults in 35 minutes, and repaired them itself.
  Its leads: the undo of a revert whose changes of an entry cancel out can leave the key absent, which it saw once. Concurrent Python writers of unique times ran at half of 0.7.0's rate.
- **Known by reading, of the second site:** a site from before its first mirror serves until a mirror's word arrives. A first mirror that loses its room while it copies loses history. A regrant is lost if the standby missed it and the original is gone.
- **`export --root` promises all that is reachable,** and now [stops at an area's border](bugs/export-followed-a-planted-reference.md) unless it is given `--follow`. Nothing tells the firm's own reference from a planted one.
- **A long outage brings [a storm of handshakes](measurements/the-peak-for-minutes.md#each-change-by-itself),** and a returning node's 88 s were not worked on.
- **Code that serves only 0.5.0's programs** is still there.

## Speed

1. **On six virtual servers the goals of `peak-b`, of the moves and of the plan are [missed](measurements/the-peak-for-minutes.md#the-goals),** and no gain over 0.7.0 is shown there. Every backlog came with hosts that took cores. Four calm gateways carry the whole peak.
   **A robbed leader handed over only after 17 s** in the one run of the new rules, against 4 s in one of the old. That may be a regression of [the choice of a successor](bugs/the-leadership-went-to-an-unfit-node.md), and is not traced. In the simulation [priced moves](decisions/a-move-has-a-price.md) lengthened the reads' p99 on two seeds of three.
   `swarm` on starved hosts against 0.6.0, and a restart of all nodes with 3,000 workstations, have not run on those rules. `bench join` reports the bare round trip of slice 0 alone.
2. **What limits twelve servers.** They end at 63,000 updates a second, with no thread or network full. A tenth of the reservations expire there, and some 150 do after each election. Nobody knows why.
3. **`tool` has no figures on separate machines.** [Its load timed out](measurements/the-release-on-separate-machines.md#tool-did-not-run) on reservations, and the cause is not known.
4. **[One machine](measurements/the-figures-of-0-8.md)** has its goals beside their results. Merges now begin only after about six minutes, so a run of three flatters a core's figure. No run has been long enough, and `aged` and `drift` have not been timed since. A hurried checkpoint still delays the log by up to 42 ms.
5. **Long readers of a hot object [pay for its serial writers](decisions/changes-go-first.md):** their p99 in serial `spiral` is over three times what it was.
6. **[The record of the final code](measurements/the-record-of-the-final-code.md) did not pass whole.** The audits have not been repeated since [the race was shortened](bugs/a-quick-update-raced-32-times.md).
   Two torture seeds were traced to [the checker](bugs/the-checker-ordered-a-discarded-attempt.md). Simulation seed 7408882 failed since a simulated message keeps the rate of its link after that has been widened. That is mended only between sites.
   Torture seed 99003 has not been repeated since refusals and gauges share one meaning of "full". Two audits had late calls.

## The main job

The goals were missed. [One machine](measurements/the-figures-of-0-7.md) and [separate machines](measurements/the-release-on-separate-machines.md#the-goals) have each goal beside its result.
[The nearest limit](measurements/where-the-time-goes.md) on six virtual servers is each one's network: 23 µs for an exchange, and 1.25 for a KB. None of the misses has a proven bound.

| goal | the best lead |
|---|---|
| No backlog at 40,000 a second | Every sample of `drift` that missed had a starved host. `swarm` misses by far, with 4.1 requests and 57 KB a transaction |
| 1.6 and 2.2 requests | By [the counts](measurements/where-the-bytes-go.md), fewer than about 2.0 would cost more in bytes than they save. Overflow pages in a gateway's answer are the best lead |
| A lost leader costs 1 s | The election takes half of that. The rest is expired reservations, and workstations that are moved |
| One admission rule | [Two designs lost](decisions/one-admission-rule.md) |
| 1.6 and 3.5 times Valkey | A core does about as much as in 0.6.0. [Over half of `peak-a`](measurements/a-servers-cpu-by-thread.md) is the kernel's sockets and the log |
| 1.5 TB | [Carried, with right answers](measurements/the-full-size-again.md), but not without a backlog. No load has run since the leader's relays were mended. Nodes that only store cost four fifths of the CPU |
| A returning node | It counts in 14 to 21 s, but p99 rises 5 to 11 times |
| Cold reads | [3.4 reads a miss](decisions/a-packed-index.md), from 5.4. Not measured in a whole cluster |
| Restores | Unchanged, at 220 to 260 MB a second on one shared disk |

## The rest

- **Faults.** The known issues on offline reads, a full stack, busy carriers, a lagging site node and locks during a transfer were not worked on. Nor were those on starved nodes, sums and distant updates.
  A node [refills itself](decisions/a-node-refills-itself.md) after damage to its log or an index only if its disk is under about half full. Neither the simulation nor `keelson torture` has that repair.
- **The second site** [meets its figures](decisions/a-second-site.md). The evidence on p99 is weak: mirrors changed it by -17 to +10% on the final code, and by +19% in one earlier pair. After a long outage a take-over [goes back to before it](bugs/a-take-over-lost-the-history.md), until a mirror has the history too.
  A main site whose disks are all rolled back is outside the failure model, but its mirrors could stop it. Today it serves on, and [`awaitSecondSite` can confirm a commit that is then lost](measurements/independent-test-of-the-last-changes.md#finds).
- **Areas:** [what is open](decisions/areas.md#open).
- **[The daily tools](measurements/the-daily-tools.md).** Python's box query on a large ship takes 3.1 to 3.5 s from afar, against 3, and its redraw 4.1 to 5.2 ms, against 5. The object page's search and `backup --at` were not timed.
- **The client's layers** [stand](decisions/the-clients-layers.md). The files of 0.6.0 are 2,444 lines longer, not 4,000 shorter. There are still three loaders, and `Fetcher` has three jobs.
- **[Some scripts fail on other seeds](measurements/scripts-on-other-seeds.md),** none by a loss or a wrong answer. `RecentViewsTest` does on 18 of 52, for a needless probe, so any change of the schedule may turn it red.
- **Without a test:** many retries of an edit beside a hot object; `BootstrapMethodError` after a full stack; an offline query without room in the cache; and the refusal of a sheet whose commit a take-over lost, which was checked by hand.
- **Messages** that [a newcomer](measurements/a-newcomer-tries-0-7.md) stumbled over: `init --data` gives nodes on one host the same folder, an area's denial names ids and not the root, and Python's error for `Root(name, Ship)` has no hint.
- **The checks.** [Some tests changed](measurements/tests-that-changed.md), and [some excuses remain](measurements/seventeen-excuses.md).

## Leads

- **The capacity simulation misleads unless its delays are uneven.** It promised 44,000 where real machines carried 30,000. Try a change to the plan or the window on real machines before building on it.
- **The simulation's seeds shift with every change to a client or node,** and about every other set of 4,000 has one that fails. Run all 4,000 well before a commit has to pass, and diagnose a seed at the commit where it failed. Run new ones too: [one of them](bugs/an-overwrite-revived-a-deleted-object.md) found a wrong answer that needs no fault.
- **A scripted test has one seed.** `DeferredValuesTest` passed for an hour beside a fault that three seeds of twelve showed: a commit waited before staging for a deferred one.
  `SixServersTest` passes with some settings of the window and not with others, and `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` has failed on some commits.
- Three torture runs lost history after `small-disks`, before one node could no longer raise the horizon alone. Only one of their seeds was run again after that (959749; not 811).
  Several runs on overloaded cores had calls time out after 4 s. [Lack of CPU alone does that](decisions/calls-that-timed-out-in-torture.md), but not every case is traced.
- No independent review has read how the window steers. `Replica.saveBeforeCounting` has no test that needs it. The simulation always works in rounds of the log, though a real node does so only above 4,000 commits a second.
- These tests ask less than they did, each since its design changed. `SessionPropertyTest` allows new ids to a redone body that lost a source. [`ReservationsTest`](measurements/review-of-rounds-and-tables.md) promises a slow request no place after 2 s.
  [`UnequalDisksTest` and the torture run](measurements/review-of-disks-and-size.md) follow the new rule for full disks, and the run's excuse for a refusal does not check the shard. [`DeckPlanTest`, `PulledPagesTest` and `TrafficTest`](decisions/busy-pages.md) changed too.
- `FullLinksAndDisksTest.theLinksBetweenNodesAreFull` fails its first case on one other seed of eight. A second leader is probably judged slow during the flood.
