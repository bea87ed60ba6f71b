# An original came back within reach of its successor

**Found by** an independent model tester, who [judged](verdicts-on-the-failure-model.md) that [our argument](two-databases.md#what-cannot-be-closed) holds only while no message can pass.

**How it showed.** After `--unreached-are-gone`, the original was started beside the promoted database, and both took commits. The failure model excuses that only if they cannot reach each other.

**Wrong turn.** The failure model was reworded to say that they "do not talk to each other". That weakened a promise, and was undone.

**Cause.** The original knows nothing of its successor, and the successor never called.

**Fix.** The promoted voters call each address in their source four times a second (`PredecessorWatch`), and those of the members that they find. `promote` adds the addresses that it could not reach.
A node is retired only if it has the same authority, is live, and has the identity of a database that the source names. A restarted node stands for no election in the first 2 s after its port opens, unless it has joined a leader.
On real processes, the node was retired 0.4 to 0.6 s after its port opened, in four runs of four, and took no commit.

| option | why not |
|---|---|
| Suspend the node | It would serve stale reads, a restart would end it, and 0.5.0 cannot be suspended |
| Have clients pass the word on | Any reader could then stop a cluster. Those that know refuse the old nodes already |
| Call seldom | The original would commit first |

**Cost.** A cluster whose nodes all restart serves up to 2 s later. The calls never end, though they fall to one a second where something else answers.
An abandoned promotion that is started by mistake now stops the original. No data is lost, and deleting `retired` lets it start again.

**Left.** An original that was running when the link returns commits until the call arrives, which [no design can prevent](the-successors-call-came-late.md#what-no-design-can-close). So may one of 0.5.0, which does not wait, or one whose call takes over 2 s.
A node under another authority, or at an address that neither the backup nor `promote` knew, is out of reach.

**Tests.** `ReturningOriginalTest`. `OriginalReturnsAfterPromotion` passed unchanged, and now stops the restore first, to show what remains.
