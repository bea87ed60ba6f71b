# Audit

A separate check of the promises, written by a model from the user docs and the public signatures, without the torture checker. Its programs
are not in the repository. This is the fifth audit; the earlier ones follow it.

**The commit checked is `650cf1fe`, and every check passed.** It repeats the fourth audit, and adds a load that makes the sequencer defer commit numbers.
The old load hardly did, because its bodies ask for versions. The new bodies do not, and the checker finds each version from the value.

- **The load.** Twelve connections change one or four plans, and 32 threads read them and write elsewhere. Beside them run snapshots, watches, history, locks, claims, commits of 20 MB,
  and reads that miss a 100 kB cache just after another connection's commit. The plans were offered 70 changes a second. The busy machine carried 24 to 36 in the median second, faults included.
- **New faults.** Four leaders are frozen in a row. All nodes are frozen while bodies end. 2,400 callers flood the cluster while a node is killed or frozen.
- **New checks.** No body that ends while all nodes are silent commits before they return. Nothing changes between two reads under a lock or claim. A nested `read` is current at its update's commit.
  Messages are kept. A restore's numbers are a billion on, and it refuses the old ones. A body that waits for its own side effect runs at most four times.

| run | commits with writes | values checked | faults | deferred | reads that missed | calls held by admission | clients referred |
|---|---|---|---|---|---|---|---|
| 3 nodes, one plan, power cuts, backups | 23,193 | 256,694 | 9 | 635 | 2,191 | 1,951 | 15 |
| Their restore | 3,446 | 52,908 | 1 | | 500 | | |
| 5 nodes, one plan, power cuts | 30,113 | 352,144 | 12 | 1,328 | 2,751 | 2,255 | 143 |
| 7 nodes, four plans | 29,979 | 381,202 | 10 | 1,199 | 2,627 | 717 | 124 |
| The fourth audit's four runs | 86,798 | 795,927 | 48 | | | | |

The checker caught all 13 doctored records. It also caught a server that skips the read index after a fetch, and one that grants a lock ahead of a deferred commit.
It did not notice, in runs of under a minute, a server without [rule](../../server/src/main/java/dev/keelson/server/sequencer/DeferredCommits.java) 2, rule 3, or the guard on reads in rules 4 and 6. Reservations probably hide those, so they rest on the direct tests and the model.
A server without rule 5 stalled the run. Not checked: partitions, separate machines, full disks and typed objects.

**It found one bug.** A body that waits for another thread's write ran five times or more, not three or four, if it first took over 160 ms. The client expected a reservation
of more than the 10 s that it can get. Fixed in `cad89e05`. One alarm was the audit's own: it took a nested `read` for part of its update's snapshot.

## The fourth audit

**The commit checked is `ed51f337`, and every check passed.** The same checks had passed at `7ac69ed0`. Power cuts on separate machines were
not run, since no machines could be had.

### Method

Four client processes recorded every call and every run of a body, over TLS. Their caches held 150 kB to 64 MB, three had cache files, and two had timeouts of
0.7 and 1.5 s. Each value names the run that wrote it, and all its bytes are verified. The checker takes the commit numbers as a claimed serial order, replays it, and
holds every answer and the clock against it. Each node drew `dedicated`, `restless` or `shared` threading at each start.

- **The load** had three hot objects of up to 50 kB, small commits, blind writes, write skew, creations and deletions, commits of up to 10 MB or 600 objects, values that
  differ in a few bytes, and walks that invite reading ahead. Counters showed commits in one round, reservations, deltas and hand-overs. None shows that pages were read ahead or partly cached.
- **Nodes** were killed, stopped, frozen, slowed to a seventh, wiped and rolled back. Two were killed in a row, and all at once, also with one behind and one wiped.
- **Clients** were frozen for up to 9 s, and killed and restarted on their cache files.
- **Power cuts** were on one machine. Each node had its own ext4 on a loop device, which was shut down without a flush at each kill. An unsynced file proved each cut. Direct writes may survive it.

The checker can fail. It caught seven doctored records: a stale read, a mixed picture, a lost update, an aborted commit that applied, a lost commit, an ignored lock and an incomplete restore.
Nodes whose fsync was made to do nothing did not recover from the first power cut.

### Runs

All on one busy 32-core machine. There was no violation and no halt.

| run | commits with writes | values checked | faults | commits in doubt |
|---|---|---|---|---|
| 3 nodes with power cuts, begun on 0.1.0, killed under load and upgraded | 89,809 | 544,896 | 18 | 22 |
| 5 nodes with power cuts | 19,997 | 319,274 | 21 | 12 |
| 3 nodes, with a full and an incremental backup under faults | 15,157 | 240,617 | 13 | 8 |
| Their restore, interrupted once, then used with the old cache files | 2,444 | 39,925 | 1 | 0 |

At the same commit, `./keelson torture --faults all --nodes 5` had 335,307 transactions, 32 faults, a longest pause of 1.04 s and no violation.
`./keelson simulate --seeds 3000 --from 710001` passed. Five replicas on five nodes passed at `480fb911`, with 15,032 commits, 18 faults and power cuts.

### The promises

| promise | checked by |
|---|---|
| An acknowledged commit survives, whole: crashes of any nodes and clients, and a minority's lost or old disks | The final scan and the log of commits equal the replay |
| An update's reads are current at its commit, even if it writes nothing. So are those of `begin` and a session's save | Each read against the order |
| A transaction sees every commit acknowledged before it began, and so does a body that throws | Each read, snapshot and commit against real time |
| A `read` never conflicts, and a transaction sees its own writes | Every call |
| A run that is thrown away, and `offline`, is never mixed | Every run fits one commit number |
| An aborted transaction leaves nothing, and what it created leads nowhere | No such value is read or logged |
| A commit in doubt resolves truly, from any process | Resolved by its client and again at the end, against the data |
| A client that is cut off cannot commit | No call began and succeeded while all nodes were dead. Cut links: the torture run |
| A lock or claim keeps other writers out, and has one holder | Every write and every other hold during one |
| A claim outlives its client and all nodes, until it is released | Listed after restarts and releases. Breaking: the torture run |
| A silent client's lock ends within 10 s | The torture run only: 6.8 s at most |
| A watch reports true values in commit order, and misses no last change | Every report, and the end state |
| `asOf`, `versions`, `changes` and `follow` are exact, and the history survives faults | Each against the replay |
| Undo puts back exactly one commit, and never later work | Replayed from the checker's own earlier values |
| A backup is the database at one commit during the call | The restored scan against every point of the replay |
| A restore serves nothing unfinished, and old cache files do not leak into it | The run on the restored cluster, and its oldest commit |
| What 0.1.0 stored opens whole, and its commits in doubt resolve | The upgraded run, which is one record across both versions |
| Large commits wait or are refused, and stay right | The same records. A flood was not run |
| One faulty node gives callers no error, and the cluster recovers unaided | The clients with the default timeout. Every node counts again within a minute |

Not checked by this audit: separate machines, floods, typed objects and indexes, roots, import and export, rights, limits, a claim's expiry, the history's expiry, salvage and any speed.
Partitions, full or damaged disks and changes of the cluster were left to the torture run.

### What it found

- **A restored database's history held the restore's own commits.** So `asOf` could name a half-loaded database, and `undo` a commit that loaded objects. Fixed in `d09a0fb7`.
- **A message that an edit set was dropped** when its session was saved. Fixed in `a851b1fd`.

Four alarms were the audit's own. Twice the checker could not place the last commit of a killed client, which the record showed was in flight. Once a power cut emptied the
driver's unsynced copy of a data folder, and the node rightly refused it. Once a frozen node exited on SIGHUP as the driver's shell ended.

## The check of the fixes after 0.1.0

A separate check read the fixes, and tried the gaps that they admitted and inputs of the same kinds.

| tried | outcome |
|---|---|
| The Java blocks of 0.1.0's guide (all but the JUnit one), and its import, on three nodes | They print what that guide says |
| An open snapshot, create-only bodies and a load of 2.2 million objects, through two real `replace-node`s | 38,000 reads right, and no error |
| 220 overwritten spots in the stores of two running nodes of three, then reads and rewrites | After the fix below, no halt and no wrong value |
| A user's name that equals one of the ledger's marks | Impossible: the marks are longer than a name may be, and `revoke` refuses them |
| `torture --faults all --nodes 5`, as it is and with restless threading | 345,887 and 295,170 transactions, 33 and 25 faults, no violation. `peak-a` with 40 workstations passed its checks both ways |

Found and fixed:

- A record that was moved to another object and edited lost its unknown fields.
- A read or a merge that met a damaged page before the scrub halted the node.
- A full disk refused a deletion that also updated the parent. The client now says whether a commit shrinks the data, since only it knows the old sizes.
- A new client took a rehearsed restore if no real node answered. A restored database now says so, and needs a majority of the given addresses.
- `credentials revoke` took a misspelled name, and a node that left while no command waited kept its certificate.
- The client's idle threads never ended, and `LauncherTest` had not followed the move of the rigs.
- Three changed tests had lost a check: the voter column in `WebTest`, a rewrite that does not fit a full disk, and the bytes that `BenchTest` ships.

Left as they are:

- **A move across two transactions,** and an edit that equals a removal or insertion. Shifting evenly spaced points by one step and dropping the last gives them their
  neighbours' heights. Refusing that would refuse every removal by a tool that rebuilds its list.
- **A write that a body hands to another thread** commits once for each run: four times in 30 s when it changes what the body read. It looks like any other
  thread's write. An inherited thread-local would miss pools, and would refuse the unrelated work of a thread that a body happened to start.
- **A damaged index or log** still stops the node.
- **A program that gives only the rehearsal's address** gets the rehearsal.

## The third audit

It checked `3a0013a`, before 0.1.0, and every check passed. The same script had passed at `6607fae`, with 999,213 calls.

### Method

Five client processes recorded every call and every run of a body, over TLS. Each value names the run that wrote it. The checker takes the commit numbers as a
claimed serial order, replays it, and holds every read and the clock against it. A proxy before each node holds or delays bytes by sender and receiver. Each run
ends with kill -9 of all nodes and a full scan. Six doctored records were each caught: a lost commit, a stale read, a lost update, an aborted value, a mixed
picture and a commit while cut off.

- **Nodes** were killed, frozen, wiped, rolled back and isolated, leaders and followers, and all at once. Others lost the only further copies of the newest commits.
- **Gateways** were isolated or made to lag, with a client that could reach no other node.
- **Clients** were cut off, denied replies, killed, frozen and restarted on their cache files, and 80 started cold at once.

### Runs

The pause is the longest of any client over the faults that callers should not notice. The overrun is the longest wait past the timeout outside bodies, and may be 2 s.

| run | calls | commits with writes | faults | pause | overrun |
|---|---|---|---|---|---|
| 72 objects, 3 nodes | 222,144 | 63,864 | 19 | 1.22 s | 1.00 s |
| the same on 5 replicas, two nodes struck at once | 172,771 | 49,512 | 18 | 2.62 s | 0.01 s |
| 60 MB with checkpoints and merges, 3 nodes | 176,065 | 59,699 | 13 | 2.06 s | 0.00 s |
| the same on 7 nodes | 115,328 | 39,187 | 12 | 1.10 s | 0.01 s |
| 3,000 threads on one client, with a 3 s timeout | 219,271 | 63,604 | 2 | | 0.01 s |

88 single checks covered leases, rights, limits and the cache file. At the same commit, `./keelson torture --faults all --nodes 5 --seconds 150` had 562,674
transactions, 52 faults, a longest pause of 0.89 s and no violation, and 3,000 new seeds of the simulation passed.

| promise | checked by |
|---|---|
| 1. Acknowledged commits survive, whole | The final scan equals the replay |
| 2. Strict serializability | Every read against the order and real time, across gateways, with hot objects and updates that write nothing or throw. No run, snapshot or offline view is mixed |
| 3. No effects without a commit | No aborted value is read, and each commit in doubt resolves in agreement with the data |
| 4. No commit while cut off, and leases | Bodies that ended inside a cut. Locks lapsed within 7.2 s |
| 5. Overload | The flood, which recovered unaided. In the last run nothing was refused |
| Locks, reservations' progress, watches, backup, rights, limits | The same records, and the single checks |
| The cache file | After changes, deletes, checkpoints, restarts, wipes, damage, a rollback of all disks and a restore |

Not checked: fsync, separate machines, full or damaged disks, one-way cuts, changing the cluster, salvage, import, typed objects, the limit on reads, the caps on snapshots,
the servers' memory, a leader stuck in fsync, and any speed.

### What it found

No wrong result. The documents now state each of these, and the product was left as it is.

- **Two silent nodes of five pause a client for 2.6 s,** in about one write of six. The second audit saw this too. It fits the client's rule: 0.75 s for its own gateway, and
  twice that for the next. The doubling keeps clients from churning a slow cluster.
- **A gateway whose feed is 0.9 s late** paused its clients' updates for 2.06 s. They stay, since it answers.
- **A call can overrun its timeout by 1 s,** the time that an unanswered commit gets to be resolved.
- **The documents had weakened promise 4** to a request made after the transaction began. The product kept the stronger one.
- **An offline view can lose an object** between two calls, while other threads move the cache.

A second check found that `98a68fe` had loosened `aWarmReadUsuallyCostsOneSync`, which would then have passed with refreshes alone. It now demands one sync for each read.

## What the second audit found

It checked `7f2df03` and `9888b30`. No commit was lost and no read was wrong.

- **A backup failed when one node of three was killed.** Past a cap on old versions the newest pins were dropped at once, and closed snapshots counted as much as open ones. Fixed in `9888b30`.
- **A flooded client overran its timeout** by up to 7.9 s, and by 3.2 s after a first fix. The cause and the cure are in [client-cache.md](../decisions/client-cache.md#floods).

## A bound that changed after its test failed

`d654952` changed the least time for which `ContentionTest` expects a frozen holder to delay a writer, from 100 ms in all five cases.
The old bound was wrong where the leader dies at once: a reservation may be lost with its leader, and nothing promises that a writer waits.

| the leader dies after | the writer waited | old least | new least |
|---|---|---|---|
| 0 ms | 50 ms | 100 ms | 10 ms |
| 300 ms | 396 ms | 100 ms | 310 ms |
| 600 ms | 943 ms | 100 ms | 610 ms |
| 900 ms, or never | 943 ms | 100 ms | 710 ms |

The limit of 2 s and the checks of the outcome are unchanged. The test is stricter in four cases. In the first it is weaker, and no longer
shows that a reservation stood, which the others do from the same start.

## What the first audit found

It checked `a6b9316` with the small run on three and five nodes, a run that added and drained a node and damaged a log, the single
checks, and 240 s of torture. No commit was lost and no read was wrong. Its backup held only 17 kB.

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

## The audit of 0.3.0

A model that wrote none of the code checked `8055388`, `a0bb6fe`, `f7e3ab1` and `bf8fb30` on five nodes of one busy machine. **No commit was lost and no answer was wrong. Recovery after full disks was too slow.**
Its own program ran once on each. Sixteen clients, with caches of 200 kB to 64 MB and half with cache files, made small edits to shared objects of 64 bytes to 1 MB, each with a checksum and a counter.
Nodes were killed, frozen and restarted 64 times, leaders and all at once included. It checked 204,403 commits (19,526 of them saves of hot counters, 48 calls in doubt) and 5,806,589 values, 961,612 of them typed. The checker caught four doctored records each time.

| promise | its own check | the torture run's |
|---|---|---|
| Durability | After kill -9 of all nodes, each counter equals its commits | `LOST_COMMIT`, `TORN_COMMIT`, `CORRUPT_READ` |
| Strict serializability | Each read is committed, unmixed and no older than the last acknowledgement. An update's reads are current | `CYCLE`, `LOST_UPDATE`, `STALE_READ`, `INCONSISTENT_VIEW`, and those of watches and the past |
| No effects without a commit | No discarded value is read, and resolutions fit the data | `ABORTED_READ`, `WRONG_NUMBER` |
| Cut-off clients, locks and claims | None | `CUT_OFF_COMMIT`, `LOCK_*`, `CLAIM_*` |
| Overload, and recovery unaided | Recovery only | Full disks, `CALLER_ERROR`, `INCIDENT`. No flood |

| `torture --faults all --nodes 5` | threading | transactions | faults | longest pause | outcome |
|---|---|---|---|---|---|
| Seed 150932661, `8055388` | restless | 304,528 | 9 | 2.3 s | **Not whole 60 s after `small-disks`** |
| The same, `a0bb6fe` | restless | 238,749 | 9 | 0.5 s | **The same** |
| The same for 150 s, not 240, `f7e3ab1` with tracing | restless | 315,847 | 9 | 2.3 s | Passed, whole after 43 s |
| The same for 150 s, `bf8fb30` | restless | 371,313 | 9 | 0.6 s | Passed |
| Seed 1955131671, `f7e3ab1` | default | 457,309 | 26 | 0.8 s | Passed |

- **The slow recovery.** History that had no room is asked for again after 30 s, and that began a 13.5 s wait for pins anew. `be2c737` changes this, with no test. The seed also passed once without it, so one pass proves little.
- **Not explained:** the two pauses of 2.3 s, when the leader dropped its replies (the goal is 1.5 s), and three `UnavailableException`s at the default timeout, in one run that killed all nodes and kept no messages.
- **Changed tests.** `29a1526` weakened a check after it failed: it excuses every cut history from answering for the present, not only one dated by wrong clocks. `CommitGuardsTest` follows `23fe295`, since which
  a commit in another client's name is staged before it is refused. The others that were read are as strict, or follow an intended change.
- **Not checked:** fsync and power cuts, separate machines, floods, upgrades, older tools' records, and commits after `bf8fb30`.
