# A large undo shows half a state

**Fixed for indexes and sets, but for long chains. A sum is now refused, and not right.** Both remainders are [known issues](../../docs/known-issues.md).

**Found by** an independent model tester, though it was known: after the first part, 6 drawings were back, their sum was 0, and their deleted index was missing.

**Cause.** Sums, entries and deleted indexes returned with the last part. Tables were always kept, since each part passes their upkeep.

## Indexes and sets

- The first part brings back each deleted index, built anew under its own id. It lacks only the entries whose objects are still to come.
- An entry changes in the part that has the objects which it leads to, before and after. That ties those two into one part.
- An object returns after those that it refers to, and a created one goes after those that refer to it. Readers could not reach a returned object before, and now can.
- Ties give way inside a group of over two parts' size, first references and then entries. Otherwise an undo that works in 0.7.0 would be refused. Such an entry waits for the later of its objects, so it never dangles, but it lags.

A repeated undo takes an entry for done if its objects are. The parts by 0.7.0 break that rule, so it reads which entries they changed, and catches up in its first part. Only then does it name its baselines, which cannot tell that.

| option | why not |
|---|---|
| Restore the deleted nodes, and remove the entries that come later | Joins would delete nodes that the same commit restored, and the part would fail its check against the values |
| Keep all entries of a deleted index as changes | About eight times the memory of its nodes |
| Look for later work on each part's keys from the commit on | With scattered keys each part reads all that the earlier ones wrote. All keys are now checked once, and a part trusts leaves that only checked parts have written |
| Roots with their objects too | A missing root throws, and meanwhile hides a circle of references that is half back |

These were judged by reasoning.

## Sums

A commit that deletes two objects and adds -10 is stored alike whether they counted 1 and 9 or 5 and 5. So no part can know its share.

| option | verdict |
|---|---|
| An atomic undo | The only one that keeps a total right, also one in an ordinary object. It needs replicas that copy an old version themselves, in staging, recovery, repair and on the mirrors. [A larger transaction](undo-of-a-large-deletion.md) killed the nodes at 320 MB. Not built |
| Send each earlier value as an empty difference | The gateway expands differences before it stages them |
| Show readers the state before the first part | Other commits come between the parts, so that read would be stale. Hiding only the returned objects puts a rule into every reader, backup and export |
| Work out the shares from the additions that created the objects | A guess, and most of those have left the history |
| Let the reader wait | A stopped undo would then cost each read its timeout, and a snapshot would wait for ever |
| Refuse the read | **Built.** It was turned down before, as an outage. But a wrong total goes into a ship, and a refusal does not |

Each part leaves an `UnfinishedUndo` in the sums that the commit added to, created or deleted, and the last part removes it. A deleted sum returns with the first part, so additions go on.
The mark counts the parts, so they can be undone only newest first, and the first one's undo clears it.

It is one more number in the sum's notes, and no field: 0.7.0 takes a sum with another field for malformed, and would stop adding to it. So clients of 0.7.0 still read the lagging total, as their manual says.
A backup, an export or a copy carries the mark to where the undo cannot end. `undo --release-sum` is the way out, and the fix's only new option.

At first the refusal also ended every followed query that read the sum, as an independent model tester showed. Such a query now watches what it had read by then, and runs again when that changes. So it is silent for as long as a stopped undo lies.

## Cost

- A sum cannot be read for as long as the undo runs or lies stopped. Each part writes its root, so a lock on it stops the first part.
- Entries weigh on the parts. 50,000 objects of 1.5 KB with scattered keys took 18 parts and 21 s, where they had taken 6 and 22 s. Beside a writer of the same index and sum it took 22 s. Each was run once, on a busy machine.
- **A large index is written about once for each part. This is [open](../../docs/known-issues.md).** Parts are cut by object, so with scattered keys each touches nearly every leaf. That tester deleted an index of 60 MB with its 20,000 objects of 90 MB. The undo sent 1,770 MB in 38 commits and 34 s, where 0.7.0 sent 154 MB in 7 and 11 s. Ordering the objects by key might help where there is one index, and was not tried.
- Release 0.7.0 cannot finish an undo whose entries this one has begun to put back. It refuses, and can undo the parts.

## Left as it is

- Without `keelson-objects`, and for an index whose root is as 0.4.0 wrote it, a deleted index returns whole with the last part. Searching it throws until then.
- Later work on an object or a key that is still to return stops the undo until it is undone. If that work leaves the history first, the undo cannot end.

## Tests

`LargeUndoTest` checks each entry against its objects, and each total, after every part. Three of its tests are expected to fail, for the sum, the chain and the rewritten index. `HistorySurvivesTest` finishes an undo with entries from its baselines, and `ReleasedSumTest` has the way out.

Run once besides: 80 random programs with parts of 40 KB, which were stopped, given up in part, worked on and finished. Of 280,000 entries checked after a part, 148 lagged, and all of those had been passed from one object to another.
And with the real 0.7.0: it began an undo that this release finished, finished one with only a sum, undid the parts of another, and added to the sum meanwhile.
