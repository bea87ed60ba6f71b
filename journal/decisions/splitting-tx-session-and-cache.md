# Splitting `Tx`, `Session` and `Cache`

**This holds,** and [the client's layers](the-clients-layers.md) go further: `TableHook` and `Draft` have left `txn`, and `SystemWrites` is part of `Writer`.

A model's design review of 0.6.0 found that these three classes each had five or more jobs. Nearly any change to the client went through one of them, and their helpers were handed the whole parent.

## The rule

A part has one job, owns its state, and is handed what it uses. The locks are as they were, and each part's first comment names its own. Behaviour does not change.

| class | lines before | after | parts |
|---|---|---|---|
| `Tx` | 1,314 | 1,014 | `ReadSet`, `DeferredReads`, `PartialReads`, `WriteProtection`, `SystemWrites`, `TableHook`, `IndexContention`, `TxLock` |
| `Session` | 1,225 | 546 | `CallQueue`, `Connection`, `ConnectionGuard`, `Failover`, `Handshake`, `Heartbeats`, `AnswerApplier`, `Ticker`, `Dialer` |
| `Cache` | 973 | 284 | `PageUpdates`, `PageCache`, `Tracking`, `OpenViews`, `WatchedObjects`, `SpareSets` |

The client has more lines in all, since each part has its fields, constructor and imports.

## Where the review's plan changed

These were judged by reading. No other design was built.

- **`DeferredReads` holds state and does not read.** Reading would need five calls back into `Tx`. So the order of a read (own writes, deferred values, snapshot) stays in `Tx`.
- **`TableHook` stays in `txn`.** It uses the write set, so a move to `table` must wait until tables stand above transactions. Three of `Tx`'s interfaces became `TableTransaction`, and `Contention` became an object, which leaves four of eight.
- **`Session` needed a `ConnectionGuard`.** Every part must see at once that an `Error` has abandoned the connection. With that in `Failover`, all would depend on `Failover`.
- **`Failover`'s states are not an enum.** They follow from the connection, the standby and the last refusal, and a second record of them could disagree after an error. Its comment has the table.
- **There is no `DecodedValues`.** Decoded values lie on pages and are evicted with them, and `DecodedShare` has the policy already. The class would have been one method that reaches into eviction. The larger seam in `Cache` was between putting versions in and keeping to the budget.

## A trap

A view registers with the cache in its superclass's constructor, so another thread may call `wantsLaterPages` before `Tx` has set its fields. The deferred values used to be a field for which null was right. `DeferredReads` is a final field, and that method must still test it for null.

## Checks

After each of the three steps, `./keelson simulate replay` printed the same trace as before it for seeds 1 to 12, about 280,000 lines. No test's assertions changed.
One order did change: a client that is closing now closes its lock-renewal links before its other side links, not among them.

The body of `CachedRead.assemblies` (2,048 cached reads a transaction, 5 MB) ran in a plain loop, alternately on 0.6.0 and on the split client. The figures are the thread's CPU time in the best of 30 rounds, and its allocation in the last.
The machine was overloaded, so the times could hide a loss of about 10%. Commits were not timed.

| call | client | ns a read | bytes a transaction |
|---|---|---|---|
| `read` | 0.6.0 | 75.7, 70.0, 66.3 | 2,480, 2,480, 2,512 |
| | split | 85.4, 68.2, 68.0 | 2,480, 2,480, 2,512 |
| `begin` | 0.6.0 | 93.5, 79.8, 67.9 | 2,704, 2,672, 2,720 |
| | split | 90.3, 82.2, 65.8 | 2,864, 2,896, 2,864 |

So a transaction that can write allocates about 180 bytes more, once, for its parts. A read allocates nothing new and takes no new lock.

## What is left

- `Tx` is still large. It has the application's calls, the end of a transaction, and the hooks by which it changes `Attempt`. `Draft` still extends it, and `Placement`, `Additions` and `Reserver` are still handed all of it.
- `OfflinePicture` and `ChangedIndexes` are still handed the whole `Cache`.
