# New mirrors that had crashed all copied at once

**Open. Found by** an independent model tester, on real processes, too late for a fix to be tested. None was tried.

**How it showed.** Three mirrors were killed some 5 s after `add-mirror` had ended, and started again after 70 MB of writes. Two or all three went ahead, where [one should](../decisions/catching-up-in-two-groups.md). The main site was lost during the copy, and `take-over` said that no mirror had all of shard 0, or asked for `--gone`.
Several went ahead in 5 of 5 runs, and in 1 of 2 with 0.7.0. If the mirrors had run for 40 s more, one went ahead, in 3 of 3.

**Cause.** Not confirmed. `Mirror.mayJumpTo` gives `CopyOrder` the topology that the node has applied. After a restart that is its checkpoint's, which may be from the first copy, when shards had fewer than three mirrors. No group can then go first, so all go.

**A fix to try.** Choose the first group by the topology at the end of the node's log.

**Test.** `LongOutageTest.onlyOneMirrorGoesFirstAfterACrashOfANewSite`, expected to fail.
