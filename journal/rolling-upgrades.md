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

`CheckpointRecord`'s old layouts stay, since they are converted by reading the store and not by defaults. `CommitRecord` is stored as a value that clients decode, so it cannot use `@Since` yet. Its pin says so by failing.

## Stored records

A batch passes between nodes as opaque bytes and outlives connections, so it names its version. Old ones have no header, but none starts with an overlong varint, so that is the mark: two bytes a record.
Writing each record in the oldest version that can hold it would have needed no cluster version in the disk layer. But a forgotten check would then write a new format silently, and take away the way back.

## The handshake

The offer is in the preamble, and the hello never changes. A client used to send its first call behind the hello, and now waits one round trip for the offer. Guessing a version and redialling would save that, at the price of keeping the calls. Not built.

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

## Left to do

- Nothing can be removed from a layout. That needs an `@Until`, once a release drops an old version.
- One bound, `OLDEST_WRITTEN`, serves clients and peers. Clients will need an older one.
- A ledger that has gone wrong is served until the next comparison, up to 5 s. Without a majority that agrees, it is served with a warning.
- If most nodes already run a release with a ledger bug, it is the right node that halts.
- The simulation runs one build. Mixed versions are tested only with real processes.
