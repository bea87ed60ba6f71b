# What the cache file may destroy, and what it must report

| problem | rule | rejected |
|---|---|---|
| A lock file beside a file was taken as proof that it was a cache, and `NAME.new` was deleted unseen | Only an empty file or one with our header is emptied, replaced or deleted. A new header is synced, so a power cut leaves no zeros | Guessing from neighbours. The price is that a damaged header needs a person |
| Compaction could not open the file again, and no later save worked | Each save opens it if it is closed, and writes every page if its size has changed | Keeping it open across the rename, which Windows forbids |
| After failed saves, the next run hid the client's own commit | `close` throws, and erases a file that lacks an own commit | Raising the file's floor needs a write, which has just failed, and would refuse the same pages offline. Deleting at every failed save would throw gigabytes away for a scanner's second |
| A second class loader opened the lock file, and closing it released the process's lock | Claims are kept in system properties | A static set is one for each loader |
| A revoked client kept its file | The gateway sends `Revoked` before its refusal | `DENIED` also means an expired certificate or a missing right, and only its text differs |

**Left.** A crash after failed saves still shows the last good save. A client that never connects again never hears of its revocation.

## Closing

A closed client was reachable from timers for up to 30 s, and its cache with it. Cancelling the timers would not help a program that keeps the client in a field, so `close` empties the cache.

The last heartbeat, which releases pins, was handed to another thread if the caller was virtual or interrupted, and the socket closed first. `close` now waits up to a second for the answer.
That cannot end the known issue of a closed snapshot that is pinned again: there the nodes have heard, and die before their next checkpoint.

## A fifth over the bound

`cachedBytes` never passed the bound, so the heap was measured after collections, with a cache of 8 MiB, six open snapshots and a colleague who writes.

| data | without a file | with one |
|---|---|---|
| Objects of 400 bytes | 0.93 to 0.99 | 0.99 to 1.04 |
| Objects of 30 KB | 0.72 to 0.98 | 0.78 to 1.00 |
| Objects of 8 bytes | 0.99 to 1.02 | 0.89, and once 1.38 just after filling, which was garbage (see below) |
| An index of 200,000 keys that keeps splitting | up to 1.09 | 1.18 to 1.26 |

Old copies, the first suspect, were counted rightly. A histogram showed the lists of children that `ChangedIndexes` keeps for open views. They were counted nowhere,
added again whenever a view fetched a branch again, and freed only by the next refill. They now count as cached, once, and go when no view is open.

## An independent model review

| tried | found |
|---|---|
| The heap again, as the collector reports it after a collection | The index is at 0.80 to 1.01 with a file. Objects of 8 bytes are at 0.99 at most with a file, in 652 samples, many during saves, and reach 1.08 without one |
| The 1.38 | The heap had been taken as total minus free, which includes what the saving thread has allocated since the collection. That was up to 0.53 of the bound |
| A crash between writing a new header and its sync | Part of the magic, or its length in zeros, locked the user out, and as `NAME.new` stopped compaction for good. Such a file is now ours. Zeros of any other length are not |
| Who can have the file erased | A rehearsal could, with a name that only it had revoked. It no longer sends `Revoked`. A live database under the same authority still can, at the cost of a refetch |
| CI's handling of crash reports, with a stand-in for the tests and a real crash | A report left from an earlier run failed it, and so did a space in the checkout's path. Both are fixed |

Read, with nothing found: failed saves, each step of compaction, `offline()` in bodies, closing, the event loop that follows an agent, the log's queue and disk errors.
Not tried: real power cuts under a cache file, and a file system that refuses `chmod`.
