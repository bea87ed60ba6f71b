# Checks and measurements

## Of 0.8.0

- [Areas in the simulation](areas-in-the-simulation.md)
- [Independent review of the changed tests of 0.8](independent-review-of-the-changed-tests-of-0-8.md)
- [Independent tests of 0.7.0, and of its fixes](independent-tests-of-0-8.md)
- [Independent tests of the later fixes of 0.8.0](independent-tests-of-the-later-fixes.md)
- [`oo7` against 0.6.0](oo7-against-0.6.0.md)
- [A returning node, and a restart of all, on six servers](returning-and-restarting.md)
- [Review of the tests that changed beside the work on speed](review-of-the-tests-changed-for-speed.md)
- [Review of the tests that changed with the later fixes of 0.8.0](review-of-the-tests-changed-with-the-later-fixes.md)
- [Strictness that was given back](strictness-that-was-given-back.md)
- [The figures of 0.8.0 on one machine](the-figures-of-0-8.md)
- [The peak for minutes, on six servers](the-peak-for-minutes.md)
- [0.7.0 at its limits](the-release-at-its-limits.md)
- [What the fixes of 0.8.0 cost](what-the-fixes-of-0-8-cost.md)

## Of 0.7.0

- [A frozen leader, and an update's hops](a-frozen-leader-and-an-updates-hops.md)
- [A newcomer tries 0.7](a-newcomer-tries-0-7.md)
- [A restart at four fifths of capacity, in 0.6.0](a-restart-at-four-fifths.md)
- [A server's CPU, by thread and by stage](a-servers-cpu-by-thread.md)
- [A workstation's CPU in `drift`](a-workstations-cpu-in-drift.md)
- [The limiters, and three of them switched off](each-limiter-switched-off.md)
- [The figures before 0.7.0](figures-before-0.7.0.md)
- [Hops between loaded nodes](hops-between-loaded-nodes.md)
- [An independent test of areas](independent-test-of-areas.md)
- [An independent test of the editing rules](independent-test-of-editing.md)
- [An independent test of faults](independent-test-of-faults.md)
- [An independent test of large undos](independent-test-of-large-undos.md)
- [An independent test of recovery and revocation](independent-test-of-recovery-and-revocation.md)
- [An independent test of the daily tools, and of the upgrade from 0.6.0](independent-test-of-the-daily-tools.md)
- [An independent test of the last changes to 0.7.0](independent-test-of-the-last-changes.md)
- [The record of 0.7.0 under faults](independent-test-of-the-record.md)
- [An independent test of the second site](independent-test-of-the-second-site.md)
- [An independent test of the speed changes for 0.7.0](independent-test-of-the-speed-changes.md)
- [An independent test of recent views, cold queries and the object page](independent-test-of-views-and-queries.md)
- [The promises that 0.7.0 adds or changes](promises-of-0.7.0.md)
- [A second independent test of editing](second-independent-test-of-editing.md)
- [Slow gateways, large clusters and restarts, before any change](slow-gateways-and-large-clusters.md)
- [Ten new torture seeds after the correctness fixes](ten-torture-seeds.md)
- [Tests that changed with the first speed work](tests-that-changed.md)
- [What the thin feed and the rounds gained](the-commit-path-on-twelve-nodes.md)
- [The daily tools, clause by clause](the-daily-tools.md)
- [The figures of 0.7.0](the-figures-of-0-7.md)
- [The first speed changes together](the-first-speed-changes-together.md)
- [The correctness fixes against 0.6.0](the-fixes-against-0.6.0.md)
- [1.5 TB, with a roster of gateways](the-full-size-again.md)
- [The programs of the faults of 0.6.0, run again](the-known-bugs-run-again.md)
- [The record of the final code](the-record-of-the-final-code.md)
- [0.7.0 on separate machines](the-release-on-separate-machines.md)
- [The speed changes on separate servers](the-speed-changes-on-separate-servers.md)
- [What the codec's rules cost](what-the-codecs-rules-cost.md)
- [Where the bytes and the waits go](where-the-bytes-go.md)
- [Where the round trips go](where-the-round-trips-go.md)
- [Where the time goes](where-the-time-goes.md)
- [Why each request is sent](why-each-request-is-sent.md)

## Earlier

### Checks

- [A checker forgot an edit in doubt](a-checker-forgot-an-edit-in-doubt.md)
- [A second reading of the tests and promises that changed for 0.6.0](changed-tests-read-again.md)
- [A benchmark's machines waited for one that had failed](benchmark-slices-waited-for-a-failed-one.md)
- [Where the checkers' seventeen excuses stand](seventeen-excuses.md)
- [A bulk load behind a site node seemed to stand still](a-bulk-load-behind-a-site-node-seemed-stuck.md)
- [The simulation demanded a date that two clocks of four could not give](a-clock-gone-wrong-after-a-failover.md)
- [What the fixes of 0.6.0 cost](cost-of-the-fixes.md)
- [The simulation's checkers excused more than the promises do](excuses-in-the-simulation.md)
- [The torture run excused too much beside full disks](excuses-in-the-torture-run.md)
- [Baselines and snapshots against a plain model](pins-against-a-model.md)
- [Tests that failed now and then](scripts-on-other-seeds.md)
- [Sessions against a plain model](sessions-against-a-model.md)
- [What independent model testers tried for 0.6.0](testers-of-0.6.0.md)
- [Three admitted cases that break no promise](three-admitted-cases-that-break-no-promise.md)
**Simulation and models**

- [The simulation](simulation.md)
- [Every way of writing, in the simulation](every-way-of-writing.md)
- [A model of rejoining](rejoining-model.md)
- [Breaking each invariant on purpose](broken-invariants.md)
- [The simulation and the torture run excused too much](checks-that-excused-too-much.md)
- [An old disk brought history back, and the simulation objected](an-old-disk-brought-history-back.md)

**Torture runs**

- [The torture run: what it found](torture.md)
- [The torture run: every way of writing, the history, clocks and unequal disks](torture-ways-of-writing.md)

**Independent checks**

- [Audit](audit.md)
- [The record check](record-check.md)
- [The record check of 0.5.0](record-check-of-0.5.0.md)
- [The promises](promises.md)
- [The audit of 0.5.0](audit-of-0.5.0.md)
- [A new user, four upgrades and the shorter manual](a-first-try-of-0.5.0.md)
- [Trying to break the new store](store-review.md)
- [What was checked after the last fixes](checks-of-the-last-fixes.md)
- [Suspected stops that did not show (K18, K24)](not-reproduced.md)

**The tests themselves**

- [Mutating the server's guards](mutation.md)
- [The client's guards, by mutation](mutation-client.md)
- [Tests that failed by chance](flaky-tests.md)
- [Why a test of deferral got a conflict in work that was never released](conflict-in-a-deferral-test.md)

### Measurements

**Figures**

- [The baseline](baseline.md)
- [The figures of 0.1.0](release-figures.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [The figures before 0.5.0](figures-before-0.5.0.md)
- [What the fixes of 0.4.0 cost](what-the-fixes-of-0.4.0-cost.md)
- [Against 0.4.0 on one machine](against-0.4.0-on-one-machine.md)
- [Slower than 0.4.0 at ordinary load](ordinary-load.md)
- [The goals for the peak](peak-goals.md)
- [Making the peers strong](peers.md)
- [Separate machines](separate-machines.md)
- [Carrying the peak on six servers](carrying-the-peak.md)

**Where the time goes**

- [Where the server's time goes](server-cpu.md)
- [The CPU of a warm read](cpu-of-a-read.md)
- [Stalls](stalls.md)
- [A chart of latencies](latency.svg)

**Workloads**

- [Traffic that misses](realistic-traffic.md)
- [A swarm, needed bytes, distant engineers and a large ship](swarm-and-distance.md)
- [The collapse of the commit path, in the simulation](simulated-collapse.md)
- [Even load: mixed placement, homes, and waiting before staging](even-load.md)
- [The commit window](commit-window.md)
- [Rounds of the log, and replicas that answer the leader](rounds-of-the-log.md)
- [Staged writes in batches, and what copies cost](staged-batches.md)
- [The floor started by the clock](floor-start.md)
- [The peak on six servers, after the redesign](six-servers.md)
- [Five failed seeds](five-failed-seeds.md)
- [A review of slow updates' rounds, site nodes and tables](review-of-rounds-and-tables.md)
- [Real traffic on six servers](real-traffic-on-six-servers.md)
- [Was the load itself the bottleneck?](the-load-was-the-bottleneck.md)
- [The peak on quiet servers](the-peak-on-quiet-servers.md)
- [The two trials of size](trials-of-size.md)
- [Sites on separate machines](sites-on-separate-machines.md)
- [Checks that had grown lax, and tests on a starved machine](lax-checks.md)
- [A node passed its limit](a-node-passed-its-limit.md)
- [A review of full disks, the work on size, and their checks](review-of-disks-and-size.md)
