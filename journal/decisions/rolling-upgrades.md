# Rolling upgrades

## The problem

Every release up to 0.4.0 had one protocol number for clients and peers, and refused any other. So each upgrade stopped all nodes and replaced 3,000 workstations' jars at once.
A data folder was raised when it was first opened, so there was no way back. Each change to the ledger's image left one more record that copied the old layout by hand: `FeedCodec` had two, and `HistoryImage` a third.

## Naming versions

| option | verdict |
|---|---|
| Self-describing fields, as in Protocol Buffers | An old reader skips what it does not know, which is the silent change of meaning to avoid. It also adds a tag to each field on the hot path. Not built |
| `@Since(client = 8, peer = 9, folder = 7)` | `Write`, `Reply` and `Command.Commit` are in two or three of those, so each change needs several numbers that must agree. Not built |
| `@Since(V0_6)`, and one table from a release to its three numbers | Chosen. A protocol that a release leaves alone keeps its number, and the pin for that number then proves it |

The codec was already composed of method handles. An older version's is derived by the same code, which leaves out what came later, so the newest has no branch for versions.
A default is what a run of zero bytes decodes to, which serves records too. All the old hand-kept layouts turned out to have exactly those defaults.
To check that a left-out value is its default, it is encoded and the bytes are compared, since records with arrays have no useful `equals`.

Encoding and decoding once, in ns, as the medians of five JVMs that each ran both builds in turn on a loaded machine:

| | 0.4.0 | now |
|---|---|---|
| A commit of four objects | 644 to 840 | 635 to 849 |
| An answer with four changes | 575 to 718 | 569 to 745 |
| A batch of eight decisions | 673 to 751 | 675 to 753 |

Within one JVM the builds differed by -3% to +4%. A first try with a JVM for each build ranged from 660 to 1,639 ns for the same code, and showed nothing.

`CheckpointRecord`'s old layouts stay, since they are converted by reading the store and not by defaults.

`CommitRecord` is stored as a value that clients decode. A mark of its version would have every gateway convert each record for older clients. So it is `@OpenEnded`: a reader skips what follows the fields that it knows, and gives defaults to those that are missing.
That had to be in the first release that rolls, since its clients must do the skipping. `@Until` removes a field from a version on. `NextRelease` uses both, and both builds read the whole log.

## Stored records

A batch passes between nodes as opaque bytes and outlives connections, so it names its version. Old ones have no header, but none starts with an overlong varint, so that is the mark: two bytes a record.
Writing each record in the oldest version that can hold it would have needed no cluster version in the disk layer. But a forgotten check would then write a new format silently, and take away the way back.

## The handshake

The offer is in the preamble, and the hello never changes. At first a client waited for the offer before its first call. Guessing a version and redialling would save that round trip, at the price of keeping the calls. Not built.
Instead a call goes with the hello if its bytes are the same in every version that the client offers. The node needs to know nothing of that, and a release that changes the opening call only pays the round trip again.

| `Database.connect` with TLS, through a proxy that adds 100 ms a round trip | median of 15 |
|---|---|
| 0.4.0 | 544 ms |
| Waiting for the offer, also in the poll for revoked nodes | 749 ms |
| With early calls | 550 ms |

- **A node offers clients only the cluster version.** The first design offered all that the build knows. A new gateway then forwards a new request to an old leader, which can only be dropped, and the caller times out with no reason.
  A client that connected before the finish is refused its first new call and disconnected, and its retry gets the new version.
- **A call that its connection cannot carry** is replaced by `Unsupported`, which the gateway refuses. Failing it in the client would need a callback from the writer's thread, out of order with the answers.
- **A peer's message that cannot be carried** is logged and lost. Halting would let one old node stop the leader.
- `Traffic` encodes a message once for several connections. It now also compares the codec, or a mixed cluster's followers would get one another's bytes.
- 0.4.0 prints the text of a refusal, and its nodes log an unexpected hello. So those two frames are kept as bytes, and nothing else of its protocol is.

## Finishing

The leader needs a report from each node that is under 2 s old and from after its link last broke. A node can still go back between its report and the commit. It then halts on the entry and says why.
A fence in two phases would close that window, but would only move the refusal to the node's start.

## Comparing ledgers

The first version copied the ledger on the core's thread and encoded it on another, as a checkpoint does. A cluster that has run for days remembers 50,000 clients, so that was too slow. Their table now keeps a running sum.

| clients and lanes each | the core's thread, copying | with a running sum |
|---|---|---|
| 3,000 and 8 | 1.8 ms | 0.03 ms |
| 6,000 and 32 | 2.7 ms | 0.03 ms |
| 50,000 and 41 | 78 ms | 0.04 ms |

The leader's digest could have gone in the log, but a wrong leader would then halt every follower. So a majority of the voters decides. A halted node's folder is marked, or its supervisor would start it again for another 5 s of service.
The table of times is left out: 0.4.0 began it at each node's own last checkpoint, so clusters from 0.3.0 may already differ there.

## Unpacking over the last release

The class path was `lib/*`, so two releases' jars mixed in the order of the directory. Refusing that would have been enough, but a folder for each release also makes going back one command.

## The proof

`NextRelease` edits about a dozen places in the sources and compiles them over this build's classes, in a few seconds. A kept copy of a release would prove more, but none yet has an offer.
Each added field keeps the old constructor, generated by reflection, so that the other classes need not be compiled and changes to those records do not break it. `RollingUpgradeTest` takes about 30 s on four busy cores.

A torture run with upgrades, kills, isolation, wiped and rolled-back disks acknowledged 27,496 transactions with no error or violation. The longest pause in an upgrade was 861 ms, with a node killed or stopped at each step.
An earlier run of that seed reported 596 wrong commit times and a pause of 12.7 s. The machine had stalled, and its time of day had stepped 79 s against the monotonic clock that the checker uses.

## An independent model review

**Two right ledgers could differ.** Up to 0.3.0 a checkpoint sorted each client's locks by number, while a replay keeps the order of the log, and locks that are asked for again after a fail-over arrive out of order.
This was found by comparing how each release applies the log. A first run from 0.3.0 showed nothing. With locks taken all through six pauses of the leader, a healthy node was shut out seconds after the upgrade.
The checksum now sorts the locks, and a copy of those same folders starts and agrees.

**Nothing pinned the checksum.** The test's second build is made from the same sources, so a release that changed the hash would have passed, and then halted on each node that it reached. Each version's pin now has a sample.
The pins of `CommitRecord` and of an archive's directory had moved to the unreleased format, where `./keelson pin` would have rewritten them. They are back with format 5. No released layout had changed.

**The advice to move the folder away** could lose last copies when several nodes halt, which more than three nodes allow. It now says so.

| also tried, on real processes | result |
|---|---|
| Three nodes of each of the four releases, and seven of 0.4.0, killed under 24 clients with locks, claims (from 0.2.0) and short-lived clients, and then upgraded | All ledgers agreed |
| The manual, from archives with TLS: 0.4.0, this release and a 0.6.0 with new version numbers. Going back before and after the finish, a finish with a node down and with the leader paused, the old release on an empty disk, a floor | As documented. Two clients with locks had no failed call before the floor, and waited 550 ms at most |
| Clients and nodes of 0.4.0 against this release, both ways round | Each is told what to do |
| 3,288 cut or damaged handshakes | The node closed each connection, and stayed healthy |

Only read, and not run: the floor against commits in doubt and cache files, and a finish while a node is added or drained.
Two old rules differ from today's, so a replay could still differ for real: 0.1.0 forgot lock holders past 50,000 clients, and a restore by 0.2.0 did not move the claims' numbers on. Neither was reproduced.

## Left to do

- One bound, `OLDEST_WRITTEN`, serves clients and peers. Clients will need an older one.
- A ledger that has gone wrong is served until the next comparison, up to 5 s. Without a majority that agrees, it is served with a warning.
- If most nodes already run a release with a ledger bug, it is the right node that halts.
- A node with a wrong ledger needs a new data folder, though its shards may be sound. Taking only the ledger from the majority would keep its replicas.
- The simulation runs one build. Mixed versions are tested only with real processes.
