# Open work

What 0.5.0 still lacks, and what the next change should know. Each entry linked here has its own list of what is left. Bugs are in the [known issues](../docs/known-issues.md).

## Land this first

`unlanded.bundle` holds the commits from `83e87552` to `6e5d5b0c`: the new commit path, pulled pages, the new history, baselines, tables, lasting sessions, the bridge and Python, with their journal. The table below does not count them.

`unlanded.diff` is the same change as text. Its entries under `journal/` have the trials, the failed ones too, and what is left of each; begin with `six-servers.md` and `open-work.md`.
Those commits also fix the known issues about backups after a rollback, outdated addresses, full links and a timeout's reason. They hold the reviews of backups in parts and of the sequencer's agent,
which restore a check that `ReliefTest` lost.

    git fetch journal/unlanded.bundle lead:unlanded

Its `e96bb9c5` passed all of `.ci/run` but simulation seed 2550. That check is wrong: a bulk load with no cache is still advancing after its 60 s.
The last commit replaces the check, but an independent model review found it less strict in two ways, and it has had no whole run of `.ci/run`:

- Time spent on such a load is credited to every client's recovery. Probe the idle clients within the minute instead.
- A load counts as advancing at one object a second. Hold it to the round trip.

Fix those, have that checked, merge, and delete the bundle, the diff and this section.

## The rest

| area | done | not begun |
|---|---|---|
| Wrong answers | [The typed rule](typed-rule.md), [doubts and redo](a-doubt-ends-when-asked.md), [dates](undated-commits.md), [leases](leases-run-from-a-stamp.md), [the cache file](cache-file-rules.md), [TLS](sockets-that-move.md), [promotion](retiring-the-original.md) | Separating the API of `objects` from its codec |
| The peak | [The collapse as a test](simulated-collapse.md), Valkey as a peer, overload and recovery in the benchmark | The whole redesign of the commit path. Dialling several nodes at once, backing off when refused, and herds |
| Changes and hot objects | [`swarm` and needed bytes](swarm-and-distance.md) | Pulled pages, steady deferral, the gateway's table, the three cliffs |
| Size | [The stall](store-manifest.md), [indexes read in parts](index-summaries.md), [commit ids](commit-log-ids.md), homes spread over a large ship | The history, full disks, rebuilds, parallel import, backup in parts, followers, idle shards, an hour's run, and both trials |
| Distant offices | `--far-share` and `--far-round-trip-ms` | All of the product's side, and site nodes |
| Tools | [Clashes by entry, sums and sets](clashes-by-entry.md) | Sessions in files, alternatives, maintained indexes, baselines, copying, and the `tool` workload |
| Fleet | [Rolling upgrades](rolling-upgrades.md), [supervised nodes](supervised-nodes.md), [export of a root or a type, and CSV](export-selections-and-mappings.md), help texts of metrics, warnings before a certificate expires | `keelson sessions`, contention and browsing on the status page, listing pins, new addresses, other languages, export of a baseline |
| Manual | One topic a page, and this journal's index | The rewrite and the page of concepts. The pages on performance and design still quote old commits |

## Leads

- **The simulation's seeds shift with every change to a client or node.** Three of seven sets of 4,000 had one failing seed each, and each led to a fix
  ([addresses](outdated-addresses-were-asked-in-turn.md), [added nodes](undated-commits.md#added-nodes)). Run all 4,000 well before a commit has to pass, and diagnose a seed at the commit where it failed.
- On `swarm`, Valkey does three times Keelson's work per server core, and from 600 workstations up their own cores fill first. A typed transaction of `drift` still costs a workstation 3 ms.
- Large saves and displays of indexes take about twice as long as in 0.4.0, in single runs. One hot `Sum` takes 200 to 320 commits a second.
- A lock holder now dials other nodes once a heartbeat has waited 0.75 s, where it took 2.5 s. Under overload that may bring a burst of handshakes. It was not measured.
- Three calls timed out in one torture run on shared cores, while the leader's disk was rolled back ([the review](store-review.md)). A run of that seed on free cores was clean, which does not clear it.
- [The record check](record-check-of-0.5.0.md) does not cover sums, sets, sessions on indexes, upgrades or promotion. The simulation runs one build, never retires a node, and has sums and sets only in one script.
- A field cannot be removed from a versioned message yet, and `CommitRecord` cannot use `@Since`. Until 0.5.0 is released, `./keelson pin` rewrites its layouts.
- `IdentityProbe`, the last two changes to `ClusterClock`, the export of selections, the help texts and the certificate warnings have had no independent review.
- No command renews a node's certificate or the authority in place.

## The last checks

At `498b1456`, `./keelson torture --faults all --nodes 5 --seconds 300` acknowledged 363,380 transactions under 34 faults, with no violation, no lost commit and a longest pause of 658 ms.
The power cuts are in [the store's review](store-review.md), and the independent record check in [its own entry](record-check-of-0.5.0.md). Both ran before the last changes to the clocks.
