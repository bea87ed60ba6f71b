# Site nodes

## The problem

Every distant workstation fetched and followed its own pages. At 240 ms in `drift`, a far read took 725 ms at the median and 7.5 s at p99, and moved 133 KB across the link. For 600 workstations that is 8 Gbit/s.

## Options

Only the last was built. The others were judged by reading the gateway and the client.

| option | outcome |
|---|---|
| A gateway with no replica, which follows part of the feed | A gateway needs all changed ids and the ledger, talks to replicas as a peer, and names its clients to the sequencer. Every one of those would need a distant, distrusting form |
| A relay for whole sessions, which replaces values that it has by references | The gateway would still name each change to each workstation, and no miss would be local, since tracking starts at the gateway |
| A caching proxy that also carries its workstations' commits | Acting in their names needs a key exchange and a seal on each call. Credit, progress and flow control would be needed for each channel, and a whole site would commit through one gateway, away from its homes |
| **A caching reader, beside each workstation's own session** | Chosen. It cannot write at all. Commits, locks, claims, roles and doubts keep their code. The gateway gained 150 lines |

The price is that a client hears of commits from two sides. A gateway's answer waits for the site node, which is pushed each new number within 3 ms. A call waits for a gateway that is behind.

- **Upstream it is the client's `Session`,** with an empty cache. That brings fail-over, I10 and the distrust of revoked nodes. Its files are the cache file's records.
- **The client's `Cache` was not reused.** Its pages are verified as a whole and bounded by the heap. A site node serves many snapshots, loads parts of a page side by side, and tracks pages whose values are on disk.
  The gateway's `Backlogs` need the feed, so a site node has a short form of its own.
- **Workstations find it by its round trip.** Subnets need upkeep and fail behind NAT, and a setting on each workstation is wrong for a laptop.

## Figures

32 vCPUs, three servers, one run a row, every answer checked. The three workloads ran side by side on ten cores each, with 100 workstations of which 25 were far. Cells are p50/p99 in ms. These runs still had graces.

| | far read | far update without the plan | with it | link, KB a transaction | plan |
|---|---|---|---|---|---|
| `peak-a`, 240 ms, direct | 243/487 | 245/1,090 | 1,147/2,073 | 2.7 | 5/235 |
| with a site node | 246/487 | 247/1,130 | 918/2,441 | 1.8 | 64/602* |
| `drift`, 240 ms, direct | 725/7,504 | 971/9,634 | 2,769/9,306 | 133 | 6/614 |
| with a site node | 248/729 | 489/3,785 | 1,475/4,588 | 2.8 | 6/338 |
| `swarm`, 240 ms, direct | 485/2,900 | 729/3,146 | 2,081/5,997 | 88 | 6/631 |
| with a site node | 247/1,221 | 248/2,294 | 1,106/3,867 | 5.8 | 4/268 |
| `peak-a`, 80 ms, site node | 84/96 | 87/171 | 264/537 | 2.1 | 27/218* |
| `drift` | 84/169 | 88/340 | 215/647 | 3.0 | 4/175 |
| `swarm` | 84/330 | 87/344 | 258/647 | 5.9 | 4/86 |
| `swarm`, 300 of 334 far, on all cores | 94/342 | 102/946 | 408/1,794 | 1.2, which is 2.1% of what they received | 5/190 |

\* See the first failure below. The host also held up the three small runs at 80 ms.

With that fixed and graces gone, at 240 ms and with a site node. The head office's p99 was 6 to 8 ms for reads and 10 to 13 for updates, and the plan changed 48 to 51 times a second.

| | far read | far update without the plan | with it | link, KB | plan |
|---|---|---|---|---|---|
| `peak-a` | 246/485 | 247/1,851 | 1,049/2,474 | 1.9 | 4/242 |
| `drift` | 247/692 | 492/3,899 | 1,565/4,850 | 2.8 | 4/317 |
| and reading ahead | 247/729 | 354/2,163 | 1,319/2,966 | 2.7 | 4/369 |
| `swarm` | 247/1,221 | 249/1,950 | 1,040/2,408 | 5.9 | 3/348 |
| and reading ahead | 247/733 | 251/2,023 | 987/2,671 | 7.2 | 4/243 |

Reading ahead (`NextPages`) has the site node fetch the five pages after a missed one while that pays. It won.

In `crowd` with 300 of 334 workstations at 80 ms, **the link carried 11.3%** of the 10.5 KB that they received, counting both directions. Far reads took 85/98 ms.
But nine in ten of the counters' writers were then distant, and the counters queued for up to 25 s. The head office's read p99 was 2.3 s, presumably since those updates filled its lanes. A quarter far was not run.

## Failures and wrong guesses

- **Workstations beside the servers joined the site node.** Their read p99 was exactly one long round trip. Filling caches makes a client look distant, and on one machine the site node is near to all. A client now leaves once its round trip is under 9 ms.
- **A site node answered refreshes, and confirmed a read with any earlier round of its own.** That saved a transaction with a distant miss one round trip. But an office whose link was cut could then commit for a moment, against promise 4. Both were removed.
- **Treating every wait as a long round trip** made clients guess so freely that they received 156 KB a transaction instead of 21, and the link carried 15 instead of 3.4. No latency improved, and the link's share looked better. That may also be why direct `drift` is so slow, which was not tried.
- **Distant updates could starve,** with or without a site node. The torture run's first distant workstations waited out 30 s, since each clash with another slow holder sent a request back to the next round. It now keeps its place after 2 s.
- The local refresh before an update, allocating pages ahead, differences for a lone site node, and fetching withheld values early came together. What each gains by itself was not measured. `SitesTest` counts the round trips of the first two.

## Where the tail comes from

The long waits of each transaction at 240 ms, with 12 workstations at the site.

| | one round trip | the rest |
|---|---|---|
| Reads in `drift` | 88% | 7% one page that no colleague had, 3% a second call to commit, under 3% more |
| Updates in `drift` | 32% | 20% lost once and 7% twice. Most others read the plan, or lost until they reserved |
| Updates in `peak-a` | 53% | 11% lost once. A fifth waited for one round, and a tenth for two |

An update is exposed for a whole round trip, so in `drift` at 240 ms about two attempts in five lose. No cache can change that.

## An independent model review

It read the site node and both sides of its link, followed the manual from the archive with TLS, and planted bugs. It found no wrong answer.

| fault | how it showed | now |
|---|---|---|
| A page was one record on disk, with up to 64 large values. It was rewritten for each that came, read whole for any query, and above 128 MiB never saved | Of 40 drawings of 8 MB, behind a heap of 512 MB and 40 ms, each colleague fetched all again in 20 s. They took 1.4 GB of disk | Each large value is a record. A colleague takes 1.7 s, and the disk 344 MB |
| A site node that lagged but answered pings held its workstations' commits and locks for as long as it lagged | With a minute of changes queued on its connection alone, a lock was still held after 7 s | They leave after 4 s |
| After a restore, `site add` refused every earlier name, since the new folder inherits the issued names | The manual's own step failed | The folder notes which names are sites', and gives none of those to a workstation |
| A site node took a key that all users could read, and logged nothing while it could not reach the cluster | By hand | It refuses the key, and warns |

A miss was left out of the 4 s. Its wait is most often for its own bytes on a link that all share, and leaving would send them twice.
A reservation whose grant waits for the site node is still renewed, so others can wait up to its time limit, where a silent client's ends after 1 s.

| planted bug | of 100 seeds with an office, failed |
|---|---|
| A read index is answered without asking the cluster | 22 |
| Pages stay tracked after the session ends | 51 |
| A page from the disk counts as current | 36 |
| The site node ignores the changes that follow a load's snapshot | 42 |
| It omits those from its own answer | 53. A torture run of 20 s found it too |
| A read index that waits for the next round takes the answer of one in flight | 0. The gap between rounds is a fortieth of a round trip. `SitesTest` scripts the plain case, in which a reader arrives while a colleague's round is on its way back |

These held: a rollback of all disks with and without a restart, a restore under a running site node, reads of the past, files that cannot grow, renewing its certificate, and its removal.
Not tried: two releases side by side, a disk that is really full, and overload. Cache files, editing sessions and deferral have only the seeds and the torture run.

## Monitoring, Python and the clients' floor

The node that serves the status page calls each site node, as `keelson status` does. That has paths of its own, since in `/health.json` or `/metrics` a silent office would add 3 s to every poll.
Reports sent up the site node's own session would need no route from the cluster to the office, but would change the protocol. That was not tried.

One trial had a node with TLS behind 80 ms, a site node and two Python workstations. Its newer release was the same code with another release number.

| tried | result |
|---|---|
| Python: 1,000 objects, a watch, and 30 writes that the colleague read at once | All right, with 94% of fetches local |
| `keelson sessions` | Both workstations with their figures, and the site node with zeros |
| A floor above the site node | An up-to-date workstation's next read was denied as outdated, and one 2 s later worked. `SharedReadIndex` hands on the refusal of the site node's own sync, where it should end the workstations' sessions |
| That floor lifted | The site node was still cut off after 75 s. An outdated session connects again only for a new call, and a site node that does not serve makes none |
| A floor above one workstation only | Its next read passed through the site node, and one 2 s later was denied. Its colleague noticed nothing |

## What is left

- **Distant updates miss two round trips at p99,** and those that lose in a round can pass eight. Reserving their whole footprint at once would bound them, but would hold the head office's updates for a long round trip.
- A site's traffic is one TCP connection and one gateway's thread. Real delay and loss have not been tried.
- When the site node's session ends, all its workstations open new sessions and check their caches against it.
- A gateway's hints of popular and busy pages do not pass a site node.
