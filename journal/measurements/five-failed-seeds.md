# Five failed seeds

Each was replayed where it had failed, and again with only its fix applied.

## A commit dated before it was sent (1745)

The first suspect was the checker `Clocks`, which had just been tightened. But no clock is wrong in this run. Commit 3 was sent at 183.3 ms and dated 182 ms.
Since [commits gather at the leader](rounds-of-the-log.md), a batch stays open for up to 3 ms, and it kept the time of its opening. So `asOf` of a moment could show a commit that was sent just after it.
That is far inside the promised half second, but a program on the leader's clock could see it.

| option | |
|---|---|
| Excuse 3 ms in the checker | Hides the same error from any other cause |
| Close the batch at each new millisecond | Up to three times the entries, which gathering is there to save |
| **Read the clock again as the batch is proposed** | All its commits have been sent by then, and none is answered. One more reading for each entry |

If the clocks have jumped or been lost meanwhile, the batch keeps its first time, since an epoch cannot begin after its commits. `GatheredCommitsTest` failed before the change, and the seed passes with it.
The test's first version, on five nodes, passed without the fix.

## A client that seemed to fetch one object for ever (61212 at `e36d70af`)

It was no loop. Stack traces showed some 580 separate writes of one bulk load, on the same three objects. The client was 100 ms away, its cache of 8 KB was smaller than one of them, and colleagues had changed them since its snapshot.
Each `put` located the committed version again, only to count it as read. Now an object that is both read and written is not fetched for a further write. If its old value is not at hand, it counts as unseen for the upkeep of tables, as a withheld one does.
In `RepeatedWritesTest`, 22 fetches became none.

The seed still fails with that. Its load commits, and then reads the three objects back hundreds of times, at a round trip each. Old copies get an eighth of the cache, and go oldest first, so the large one also pushes out the two small ones.
That is a known issue. The simulation would hold such a load to its pace, but this application was also about to exit, and those get only the plain minute.

## Distant clients and checks made for near ones (1169, 20055, 20117)

None shows a stall. In 1169 and 20117 a load with no cache advanced at 55 and 225 ms a round trip, and `BulkLoad` allowed 12 ms.
In 20055 all clients had to be probed, one after another, within the last 5 s of the minute. One that was 230 ms away took 3.4 s alone.
All three pass if a step is allowed the client's distance too, and a late probe up to 40 times it.

## Seen on the way

A simulated gateway refuses `ReturnCredit` as invalid, since credit for uploads is handled in `node/net`, which the simulation replaces. So the random seeds do not cover the granting of credit.

## A sixth

Seed 2524 at `15c016a4` never ended a call. A client with a tiny cache had nine views of the past open to name a clash's authors, and fetched the same two pages 3,000 times.
A view evicted all but its last page whenever all views together were over their share. Each now keeps 128 KiB.
