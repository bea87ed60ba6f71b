# Long steps cost the leader

**Found by** reading the code, after [many locks](many-locks-no-leader.md) had kept a cluster without a leader. The first two were then shown on real nodes, on a busy machine.

| step | at its limit | cause | now |
|---|---|---|---|
| `Placer.tick` | Elections from 1,024 shards, and no lasting leader from 2,600 | Each look at a replica searched its node's whole report | Reports are indexed. 4,096 shards keep their leader |
| A commit of 100,000 objects that 600 workstations cache | An election each time | 60 million changes were noted, on a thread that the gateway may share with the core, and most of the sessions were then dropped for lack of room | Past a million changes the holders are found by page, and dropped at once |
| `DeferredCommits.guard` | 256 commits, each with up to 34 sets of 2,000,000 pages | Bounded only by count | 262,144 pages in all. A commit past that waits undeferred |

The other suspects were left as they are. These are milliseconds of CPU in a cold JVM, with 100,000 claims on a million pages and 50,000 clients that lock 1.5 million. The election timeout is 300.

| step | ms |
|---|---|
| `Claims.expire` of all, `removeAllOf` one name | 100, 68 |
| The work of `ClaimRules.checkCommit`, with 10,000 broken claims and 2,000,000 reads | 33 |
| `Feed.capture` | 115 |
| `Feed.restore`, which no leader runs | 1,023 |

`Replica.finishDecision` was not timed alone. Four clients that committed 100,000 objects and 63 MiB at a time, 52 times, caused no election.

**Tests.** `LongStepsTest`, and `DeferralGuardsTest.commitWithAHugeReadSetWaitsInsteadOfBeingGuarded`.

**Cost.** A gateway with a large heap used to tell some dozens of those holders. They now reconnect too, and check their caches.
