# Keeping locks and snapshots

## Problem

A client in contact lost its lock after 1,024 commits in doubt, or after 51,000 other clients had registered. 320 of 5,731 commits failed because another
thread had closed a checkout. A snapshot was called too old while one replica still had it. Looking for more of the same kinds, we reproduced five
others: heartbeats behind a long upload, timers starved by busy virtual threads, pins behind a one-way cut, pins crowded out by other clients', and a
replica that dropped its older snapshots when it caught up. `LocksTest`, `SnapshotsTest`, `LostVersionsTest` and `CheckoutTest` hold them all.

## Decisions

The options that we did not choose were rejected by reasoning, and not built or measured.

| question | chosen | not chosen |
|---|---|---|
| Who owns a lock when an incarnation's lanes are spent? | The first incarnation keeps the locks, and each commit names it | Reusing a lane once it is resolved erases an outcome that another process may still ask for. Handing locks to the new incarnation races with the old one's commits in flight |
| How does the ledger keep a holder? | Holders do not count towards its bounds | Counting them evicts someone else in their place. A released log may hold that client's later commit, and would no longer replay |
| What if a checkout is closed under a commit? | The commit is refused, and sent again without it | Making `close` wait for commits in flight lets a slow commit hold a lock that its user gave up |
| What if some replicas lack a snapshot and the rest are silent? | A third answer, `OUT_OF_REACH`: a view that can move does, and the others wait | Calling it unavailable makes transactions wait for a dead node, although any replica can serve them at a later number |
| Which clients get platform threads for timers? | Those whose reader has one, the first eight | With a starved reader and a running timer, a process of thousands of clients would blame its gateways and reconnect |

## Wrong guesses

Three of the first tests passed on the faulty code. Two used a client on the node whose messages the test meant to drop, and a node's messages to itself
cannot be dropped. One dropped a stage to delay a commit, which did not bring about the race. Running each test on the code before its fix found them.

## Still open

Old versions live in memory and are not copied. A snapshot dies once every replica that had it has restarted or been replaced, or if it does not fit the cap on pins.
