# An undo over a busy index took 50 s from afar

**Found by** an independent model tester, before any release had it. At a round trip of 100 ms, 0.7.0 took 2 s.

**Cause.** An undo [reads every later version of its keys' leaves](an-undo-took-back-an-entry-that-was-set-again.md), to see whether a colleague has changed a key and changed it back. Only a version told the number of the one before, so each step back took a call.

**A wrong guess.** Mending it was thought to need a new request. `VersionsAt` already brings up to 65,536 versions of any objects, if the client knows their numbers.

**Fix.** The log has those numbers. Once a walk goes back by under 512 commits in a call, `PastNodes` reads a `LogWindow` of 4,096 commits. It then fetches as many of its leaves' and branches' versions as fit 8 MiB, or a 64th of the heap.
That only fills a cache, so the walk and its answer are as they were. Leaves that are seldom written cost no read of the log.

One key in each of 200 leaves, behind 3,000 commits of 20 other keys. Each was run once, on loopback and a busy machine:

| later commits | calls before | calls after | bytes, both |
|---|---|---|---|
| set and remove the same 400 keys | 391 | 31 | 48 MB |
| add new keys, so that leaves split | 178 | 28 | 18 MB |

At 100 ms the first row's round trips come to 3 s, from 39.

**Cost.** The bytes stay, and 0.7.0 read none of them, since it missed such work. Only a node that understood keys could spare them.

**Tests.** `LinkUndoTest.norDoWritesOfOtherKeysInManyLeaves` and `workOnItsKeyIsFoundAmongWritesThatSplitAllItsLeaves` count the calls.
