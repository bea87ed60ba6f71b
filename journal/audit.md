# Audit

A separate check of the promises, written from the user docs and the public signatures, without the code or the torture
checker. The code was read only after the first run, to fix what that found. Its programs are not in the repository.

The commit checked is `a6b9316`. No commit was lost, and no read was stale, mixed or wrong. One check failed:
under a flood, a call took about four times its timeout. `3a5ea98` fixes that, and the unchanged three-node check passed there
(247,620 calls, 19 faults), as did 45 s of torture. The five-node run and the single checks were not repeated.

## Method

Client processes recorded every run of every body against node processes with TLS. Each value names the run that wrote it.
The checker takes the commit numbers as a claimed serial order, replays it, and holds every read and the clock against it.

The faults: kill, stop, freeze, wipe and roll back the leader; kill and freeze a follower; kill all and freeze all; kill all
and roll back the leader; wipe or roll back a node while the only other witness of its commits is frozen; vouch; kill and
freeze clients; flood with 3,000 threads on 68 objects. With five replicas, each fault of one node struck two. A third run
added a node, drained the leader and damaged its log. A script of 89 single checks covered the rest, and all passed.

Eight doctored records were each caught: a lost commit, a stale read, a lost update, an aborted value, a mixed picture, a
watch out of order, a broken lock and a commit while cut off.

## Promises

| promise | checked by | result |
|---|---|---|
| 1. Acknowledged commits survive | The replay, and a new client's read after killing all nodes | Held |
| 2. Strict serializability: cached reads, snapshots, index ranges, blind writes | Each run has a place in the order that agrees with real time | Held |
| Discarded runs and offline views are never mixed | Each has a moment at which all that it read was current | Held |
| 3. No effects without a commit | Nobody reads a rerun, abandoned, thrown, refused or fenced write | Held |
| Commits in doubt resolve | Another process resolved 327, and the data agrees | Held |
| 4. A cut-off client reads its cache and cannot commit | All nodes frozen or dead | Held |
| Locks exclude, outlast a node, and lapse within 10 s | 5,039 recorded locks; a killed, frozen and revoked holder | Held: 7.6 s at most |
| 5. Overload gives no wrong result, and passes | The flood, in the same record; `disk_limit_bytes` | Held |
| The timeout bounds a call | No call more than 5 s past its timeout | Failed in the flood at `a6b9316`; held at `3a5ea98` |
| Losing a node gives no error | `read` and `update` during each such fault | No error |
| Watches come in order and miss nothing | 170,405 deliveries, and the last against the final state | Held |
| A backup, export or salvage is one picture | Checked as a read; the backup with the leader killed, then restored | Held |
| The cache file and the cache's bound | Reused after kill -9 and against a restored database; a second user refused | Held: 3 kB fetched for 20 MB |
| Rights | Reader, writer, foreign, missing and revoked certificates | Held |
| Limits | At and just past each, except reads and nesting | Held |
| A damaged or empty disk is not served | A damaged log; all disks wiped | The node stops; the cluster waits |

Not checked: fsync (no power was cut), partitions other than by freezing, zones, more than five nodes, more than one machine,
changing records, import, the limits on reads and nesting, and any speed.

## Figures

The three runs and the script shared ten cores of a busy machine.

| run | faults | calls | commits with writes | longest pause of a client after losing nodes |
|---|---|---|---|---|
| 3 nodes | 19 | 179,561 | 75,938 | 1.02 s |
| 5 nodes and replicas, two struck at once | 19 | 109,008 | 46,011 | 0.80 s killed or stopped, 2.84 s frozen for 3 s |
| 3 nodes, grown and drained | 5 | 102,042 | 44,085 | 0.55 s |

Beside them, `./keelson torture --faults all --seconds 240` had 616,310 transactions, 63 faults, a longest pause of 1.12 s,
no lost commit and no violation.

## What it found

- **A large commit across shards failed on a healthy cluster.** 20,000 objects of 1,000 bytes ended after 30 s with "does not
  have a majority". The first shards filled the replicas' windows, and the rest waited for a timer that fired too seldom.
  Fixed in `478a56a`, with a test that fails without it.
- **The timeout bounds each step of a call, not the call.** In the flood, 1,197 calls with a timeout of 3 s took over 8 s, and
  the longest 11.6 s; one with a timeout of 2 s took over 7 s.
  Since `3a5ea98` an update's turns and commits share one timeout, while each fetch and sync keeps its own. The worst overrun
  was then 2.7 s, on a less busy machine. The flood commits little: 579 of 5,205 calls before, and 938 of 6,126 after.
- **A client without credentials gets `UnavailableException`,** where the guide said `AccessDeniedException`. It cannot tell
  that from a dying node. The message now names the cause, and the guide and the check expect it.
- **The docs left out** that a snapshot does not outlive a restart of all nodes, that a program cannot start offline, that a
  lapsed lock can show as a conflict, and that a revoked client's locks take their usual time to lapse.
- **Not explained:** the 2.84 s with two of five nodes frozen, and pauses of up to 1.85 s (three nodes) and 2.57 s (five) around
  a rollback in the first run, at a load average of about 75. The rollback's pauses were under 0.4 s in the later runs.
