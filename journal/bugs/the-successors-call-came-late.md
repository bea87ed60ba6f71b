# The successor's call came late

**Since narrowed.** [What no node can know](../decisions/what-no-node-can-know.md) has today's argument and tests.

**Found by** an independent model tester, in [the fix for returning originals](an-original-came-back-within-reach.md), before its release.

**How it showed.** An original that was declared gone came back, waited its 2 s for a call, and took commits.

| cause | fix | test |
|---|---|---|
| Each call waited for the one before. One that began while the machine was off hung for seconds | A call starts every 250 ms, with up to 32 under way for one address | `ReturningOriginalTest.anOriginalTakesNoCommitWhileAnEarlierCallHangs` |
| The JVM remembers for 10 s that a name did not resolve, and for 30 s an old address | A node's process remembers either for 1 s | `OriginalReturnsWithItsName` |
| A later tester found that, once something else had answered there 100 times, calls came only every 10 s | They come every second, which is ten times the load on that stranger | `anOriginalTakesNoCommitAfterSomethingElse...` |
| The same tester found that an address which the successor has too was never called | It is called once the successor's node there has been silent for 1.25 s. A first fix waited 5 s, in which an old node that was started at once committed | `aNodeIsRetiredAtAnAddressThatItsSuccessorHasToo` |

The first test replaces `...WhileTheCallIsOnItsWay`, which could never have passed: it waited for the original to serve before it tried to commit.

**Cost.** A voter has about 20 attempts to connect open for each old address that drops packets, where it had one. A node looks a name up at most once a second. A successor's node at an old address is called too while its greetings are late.

## What no design can close

Take three requirements, each of which Keelson promises.

1. A database whose quorum runs acknowledges commits within some finite time, with no message from outside it. Nobody else is part of the failure model.
2. `promote --unreached-are-gone` succeeds with no message to or from the original. That is its purpose.
3. Messages may be delayed for any time.

In run R, the original restarts or is cut off, nothing is promoted, and by (1) it acknowledges a commit at some time T. Run S is the same, except that a restore is promoted meanwhile, by (2), and all of its messages to the original are delayed past T, by (3).
Up to T the original's nodes have the same disks and clocks, and get the same messages, in both runs. So they acknowledge that commit in S too. A longer wait only moves T.

Dropping (1) means a lease from a third party, whose loss then stops a healthy database. Dropping (2) means no recovery from a disaster.
What is left is to keep the delay short, and the commits for `salvage`. `anOriginalTakesNoCommitWhileAllCallsAreOnTheirWay` is run S, and is expected to fail.

The argument holds only for calls that are delayed or cut off, as an independent model tester pointed out on reading it. Where Keelson itself does not call, or calls late, as in every row of the table, that is a bug.

Two cases are those of a release that has shipped, and so cannot change. A node of 0.5.0 does not wait after a restart. A rehearsal at cluster version 0.5 must keep a log that 0.5.0 reads, which has no entry for the operator's word.
Calling without that word [retired production once](a-promotion-retired-a-database-unasked.md). Refusing such a promotion was not built, since it would hold up a recovery for an upgrade. `upgrade finish --rehearsal` before `promote` avoids it.
