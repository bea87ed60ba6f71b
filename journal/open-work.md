# Open work

What Keelson still lacks, and what the next change should know. Each entry of [the journal](README.md) has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

## Bugs

- **The first table of the known issues** has the losses, wrong answers and leaks. The journal shows of most that no fix is possible. These have one left to try: a [large undo's](bugs/a-large-undo-shows-half-a-state.md) sums and chains need an atomic undo, ids repeat once [their pages go round](bugs/a-reopened-shard-repeated-ids.md), and a first mirror that loses its room costs the history.
- **[The latest testers](measurements/independent-tests-of-the-later-fixes.md) found bugs in every part but the core,** many of them in our own fixes, and left leads. The repairs of their last finds have had no tester, nor have the fixes of groups' baselines and locks, and of edits in areas.
  The record has not been repeated on the final code, with power cuts, 10,000 new simulation seeds and ten new torture seeds.
- **Our own regressions from 0.7.0** among the known issues: a large undo writes a large index once for each part, an offline edit cannot refer to an object that was first read just before the cut, and `writeRecent` then spoils the offline view.
- **No fix has been tried** for the known issues of overloaded cores, distant updates, a frozen node, a lagging site node, locks during a transfer and busy carriers. A group's deletion beside a hidden foreign key needs [a check by the gateway](bugs/allowed-work-in-areas-is-refused.md).
- **Known by reading, with no test:** groups share a gateway's sessions and the leader's reservations with the firm. A group's large undo must end within the history. A large undo stops at later work on what has yet to return, and makes thousands of calls.
  `promote` undoes a withdrawal in a rehearsal that no folder notes, if the original has granted that right anew. Index nodes are created after the check of areas, so a group's may go to its other area while a grant is on its way.
- **[A review of the changed tests](measurements/review-of-the-tests-changed-with-the-later-fixes.md) left four points.** The simulation of areas excuses a group's edits of any lost area, which is more than its known issue, and once met an untraced block by a seal. No test has a query cut off among many large candidates, nor a main site that asks its mirrors for the commit log. Tests that changed after that review have had none. The drill's seed 136495 failed on overloaded cores, by [a refusal that has since been mended](bugs/a-switch-over-was-refused-while-status-was-healthy.md), and has not run again.
  With no test either: by reading, an upload of over 10 s beside a hot object still starves. Few tests run on tables of format 3.
- **Tests to build:** restores, tables, undo and site nodes in [the simulation of areas](measurements/areas-in-the-simulation.md); take-overs, slow mirrors, self-repair and failing system calls in the torture run; a rolling upgrade from 0.6.0, which the manual still promises.
- **Strictness** has [mostly been given back](measurements/strictness-that-was-given-back.md). About a dozen scripts still pass only on some seeds. The model of a widened link between sites [has no test of its own](measurements/review-of-the-tests-changed-for-speed.md), and two-site seed 476 has not run since it was mended. The torture checker can raise a false alarm across machines with skewed clocks.
- **`export --root` promises all that is reachable,** and now [stops at an area's border](bugs/export-followed-a-planted-reference.md) unless it is given `--follow`. Nothing tells the firm's own reference from a planted one.
- **A long outage brings [a storm of handshakes](measurements/the-peak-for-minutes.md#each-change-by-itself).** [A returning node](measurements/returning-and-restarting.md) counts after 30 s, but takes no workstations until it has its history, a minute or more later. After a restart of all, the load that arrived meanwhile is refused.
- **Code that serves only 0.5.0's programs** is still there.

## Speed

1. **On six virtual servers the goals of `peak-b`, of the moves and of the plan are [missed](measurements/the-peak-for-minutes.md#the-goals),** and no gain over 0.7.0 is shown there. Every backlog came with hosts that took cores. Four calm gateways carry the whole peak.
   **A robbed leader handed over only after 17 s** in the one run of the new rules, against 4 s in one of the old. That may be a regression of [the choice of a successor](bugs/the-leadership-went-to-an-unfit-node.md), and is not traced. In the simulation [priced moves](decisions/a-move-has-a-price.md) lengthened the reads' p99 on two seeds of three.
   `swarm` on starved hosts against 0.6.0 has not run on those rules. `bench join` reports the bare round trip of slice 0 alone.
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

- **Faults.** A node [refills itself](decisions/a-node-refills-itself.md) after damage to its log or an index only if its disk is under about half full. Neither the simulation nor `keelson torture` has that repair.
- **The second site** [meets its figures](decisions/a-second-site.md). The evidence on p99 is weak: mirrors changed it by -17 to +10% on the final code, and by +19% in one earlier pair. After a long outage a take-over [goes back to before it](bugs/a-take-over-lost-the-history.md), until a mirror has the history too.
  A main site whose disks are all rolled back is outside the failure model, but its mirrors could stop it. Today it serves on, and [`awaitSecondSite` can confirm a commit that is then lost](measurements/independent-test-of-the-last-changes.md#finds).
- **Areas:** [what is open](decisions/areas.md#open).
- **[The daily tools](measurements/the-daily-tools.md).** Python's box query on a large ship takes 3.1 to 3.5 s from afar, against 3, and its redraw 4.1 to 5.2 ms, against 5. The object page's search and `backup --at` were not timed.
- **The client's layers** [stand](decisions/the-clients-layers.md). The files of 0.6.0 are 2,444 lines longer, not 4,000 shorter. There are still three loaders, and `Fetcher` has three jobs.
- **[Some scripts fail on other seeds](measurements/scripts-on-other-seeds.md),** none by a loss or a wrong answer. `RecentViewsTest` does on 18 of 52, for a needless probe, so any change of the schedule may turn it red.
- **Without a test:** `BootstrapMethodError` after a full stack; an offline query without room in the cache; and the refusal of a sheet whose commit a take-over lost, which was checked by hand.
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
