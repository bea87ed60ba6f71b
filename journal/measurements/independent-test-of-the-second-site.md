# An independent test of the second site

A model tester that wrote none of the code read the change and then used it by the manual, for half an hour. It tried five builds, from e719f106 to 1c07d435.

**The set-up.** Three nodes and three mirrors ran as real processes with TLS. A proxy between the sites added 80 ms to each round trip, and could cut or narrow the link. All of it shared four cores of a busy machine, often with two other such clusters, so the times are rough. Databases had up to 300 MB. There were 15 scripts, and about 30 runs that reached their fault.

The checked load moved money between accounts. Each client also counted its own commits in an object, which had to equal its acknowledged commits less those that a take-over declared lost. No sum and no count was ever wrong. No take-over lost a commit that `awaitSecondSite` had confirmed, and no cache, cache file or site node showed a lost value in a new transaction.

## Finds

| find | kind | state |
|---|---|---|
| After a take-over by a lagging site, every gateway closed every session. A probe waited for the old leader's commit index, which the take-over had cut off. It lasted until the idle log had regrown (35 s for 60 commits) or the nodes were restarted. Five runs showed it | hang | Fixed in 906a606b. One rerun passed |
| `promote` did not know the mirrors if the main site was dead and no folder had their settings. It gave up their later commits unasked, and a take-over then made a second serving database. No copy was destroyed. The first report left out the condition about the folder | lost data | Fixed, rerun |
| `history.follow` went on from the position of a lost commit, so a fed system kept both histories. `commit` and `changes` answered for a lost number | wrong answer | Fixed, rerun |
| With the main site dead and the mirrors up, `promote` refused for ever, since "other nodes hear them" | needless refusal | Fixed, rerun |
| A client kept a page of ids that the take-over had lost without losing any commit. 63 creations failed, and its session could never be saved | needless refusal | Fixed, rerun |
| `status --wait` failed at once for a restarting mirror, which broke the manual's restart and upgrade loops | needless refusal | Fixed, rerun |
| `awaitSecondSite` timed out for a commit that a take-over had kept | needless refusal | Fixed, rerun |
| A session in memory whose save was in doubt resolved as unknown, and had to be discarded | needless refusal | Fixed, rerun |
| `status` showed an old site that still took commits as three mirrors that were up | other | Fixed, rerun |
| Old nodes that had been drained served again when started, beside a healthy status | other | Fixed with TLS, rerun |
| A refused `add-mirror` left a folder behind | other | Said to be fixed. Not rerun |
| A link cut while a switch-over moves the votes stops both sites. A take-over at the new one lost nothing | other | Now in the manual |
| A clash after a take-over names an old, innocent commit and "version -1". Closing an alternative logs a stack trace | other | Open |
| `site add` writes only the main site's addresses, so a site node restarted after a take-over stays cut off | other | The manual says to add them. Not rerun |
| On a slow link that works, `status` says that the mirrors hear no leader, and points to `take-over` | other | Open |

One limit that the journal lists was confirmed: if the *new* site is lost while a switch-over moves the votes, the old one refuses to take over.

## What held

- Adding a site under load, after a rolling upgrade from 0.6.0. Before the upgrade is finished, `add-mirror`, `take-over` and `awaitSecondSite` refuse.
- A switch-over and back, three times, with no failed call, a lock kept, and a client of 0.6.0 that knew only the first site. Two take-overs in a row followed in two of those runs.
- A take-over that was killed four times, run twice at once and repeated, with all mirrors killed first, one absent, and the old site alive behind the cut. It refused while the main site answered.
- A take-over with one mirror's disk wiped, and one with all mirrors' disks full.
- Sessions in memory and in files: each edit that rested on a lost value or display clashed, and the others were saved. Alternatives, watches, locks, claims, baselines, a table with a unique index, cache files, and a site node with a restart.
- A lost revocation was announced, and `revoke --noted` repeated it. An incremental backup on one that held lost commits was refused.
- The old nodes halted, and `lost-commits` listed 5 and 10,963 commits.

## Figures

| the issue asks | measured | with |
|---|---|---|
| p99 within a tenth | 11.7 ms without mirrors, 8.4 with, 7.4 with the link cut, 6.7 at 20 kB/s. p50 rose from 1.61 to 1.86 ms. One run of 8 s each, whose noise is far over a tenth, so this shows no harm and proves no bound | The author's drill, 1,000 commits a second |
| At most a second lost | 231, 115 and 151 ms; 101 ms | The tester's load; the drill |
| Commits within 10 s of the command | 5.2, 3.8 and 2.3 s; 2.7 s | The same |
| Over 95% of the caches | At most 67 kB received to read 4,000 kB again, though every object was asked about | The drill |
| A switch-over loses nothing | Nothing. The slowest commit took 0.6 to 1.4 s | Both |
| Each value crosses once | 104 kB/s on the link for 100 kB/s of 5 kB values. After a cut of 15 s, a link of 280 kB/s caught up within 26 s | The tester's load |

Without a second site, one torture run of 32 s with kills, restarts and isolation acknowledged 10,737 transactions, with one failed call and no violation.

## Not tried

- An outage that outlasts the leader's log. In no attempt did a take-over meet mirrors that were copying, so the manual's claim about `salvage` in that state is unchecked.
- Catching up with small values on a narrow link. In one run at 150 kB/s the mirrors held no further commit for 30 s, and that was not followed up.
- More than three nodes a site, 240 ms, large databases, power loss, `replace-node` and `maintenance` of mirrors, and a full disk at the main site.
- Restoring a backup taken after a take-over, the contents of the `lost-commits` export, the metrics endpoint, Python, and a site node or sessions of 0.6.0.
- A comparison of speed with the previous build for a cluster without a second site.
