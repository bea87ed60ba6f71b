# Breaking each invariant on purpose

A check that has never failed proves little. Each row below is one small edit to a scratch copy of
the product, compiled ahead of the real classes. No switch for any of them is in the product.

The [simulation](simulation.md) ran seeds from 1 until one failed, for 45 s at most (some 300 to 900
seeds on a busy machine). The seeds are those of f9fb128; they change whenever the code does.

| invariant | the break | caught by | seed |
|---|---|---|---|
| I1 | One replica's fsync is taken for a majority | progress: no recovery | 59 |
| I1 | A replica acknowledges a staged write before its fsync | progress: no recovery | 40 |
| I1 | A verdict leaves before its entry is committed | durability: one number, two commits | 7 |
| I1 | A follower acknowledges entries before its fsync | sync | 29 |
| I2 | Validation ignores decisions that are not yet applied | serializability | 5 |
| I2 | A new leader validates before it has applied earlier terms | outcome | 2 |
| I2 | A blind write ignores a deletion | serializability | 77 |
| I3 | A sync is answered without a quorum read | sync | 1 |
| I3 | A sync joins a quorum read that is under way | sync | 5 |
| I3 | A quorum read takes the leader's word alone | `aLeaderReplacedWhileStuckInFsync...` | |
| I3 | A read-only run on a stale cache is not confirmed | freshness | 1 |
| I4 | A replica answers for a snapshot that it has not reached | watch | 19 |
| I4 | The cache serves a version newer than the snapshot | snapshot | 1 |
| I4 | Reading an absent object is not a read | serializability | 5 |
| I5 | Tracking a page does not replay its later changes | serializability | 1 |
| I5 | A page is forgotten while a fetch of it is in flight | snapshot | 67 |
| I5 | An evicted page counts as unchanged | serializability | 7 |
| I6 | A gateway keeps its sessions over a gap in its feed | serializability | 157 |
| I6 | A client trusts its pages in a new session | serializability | 1 |
| I6 | The cache file's checksums are ignored | snapshot | 88 |
| I7 | Resolving says "aborted" and logs no fence | outcome | 38 |
| I7 | A client takes a lost reply for an abort | outcome | 2 |
| I7 | A forgotten id resolves to "aborted" | outcome | 2 |
| I8 | The sequencer commits past the staged writes' expiry | `aRequestThatOutlivesItsStagedWritesIsRefused` | |
| I8 | Staged writes never expire | garbage | 13 |
| I8 | A snapshot that is too old is read from the newest versions | snapshot | 1 |
| I8 | One replica's checkpoint lets decisions go | `decisionsAreKeptUntilAMajority...` | |
| I9 | A restarted voter counts at once | the node's own check for a diverged log | 50 |
| I9 | It counts once it has caught up with any leader | `aWipedNodeDoesNotCount...`, and the [model](rejoining-model.md) | |
| I9 | Rejoining voters count toward an ordinary majority | progress | 24 |
| I9 | A shard replica serves before it has caught up | snapshot | 1 |
| I10 | A cache's number is trusted without its epoch | serializability, after every disk was rolled back | 34 |
| I11 | A session's calls have no bound | `aFloodOfCallsIsRefusedPastTheBound` | |
| I11 | Staged writes have no bound | `undecidedWritesAreRefusedPastTheBound` | |
| locks | A commit ignores another client's lock | lock | 1 |

Names in code font are scripts in `ScenarioTest`. Each was seen to fail with its break and to pass
without.

## What the first round missed

Seven of these 35 passed the first version of the simulation (7b71591).

- **A verdict before its commit.** The gateway waits for the entry anyway, so it matters only if the
  leader dies between the two. Faults are now also aimed at the moment of a request for a decision.
- **Two breaks of the quorum read.** A stale sync seldom becomes a stale read. Each sync is now held
  directly against what any gateway had told of when it arrived, and links can be slow.
- **Expiry, the floor and the two bounds.** Random runs are too short or too light to reach them, so
  each has a script.

Two breaks need a deposed leader that is still sure it leads: the leader's word alone, and counting
once caught up. Each was caught within 500 seeds by one version of the simulation and missed by
another, so they have scripts too. The first script for the floor passed with the break in place, and
was sharpened.

## Still not caught here

- A client that does not renew its watch at a new gateway passed 719 seeds. It still learns of every
  change, from the sync that it sends every two seconds, and the simulation does not time watches.
- Only two of the many bounds were broken, and none of the checks of a database's identity: the
  simulation has one database and no restore.
