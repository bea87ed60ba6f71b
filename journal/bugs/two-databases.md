# Two databases took commits

**Found** in the limits that earlier pages had noted, and shown on real processes by an independent model tester. Nothing looked for the original.

| way | fix |
|---|---|
| `promote` while the original served | A backup lists its nodes' addresses, and the restored database keeps them with the name of its source. `promote` asks each, and those in the original's folder, and refuses if one answers as that database. A lone survivor counts |
| A copy of the only node, at another address, while the node was paused | A sole voter does not start unless it advertises the address that its log has for it. In a larger cluster such a node already heard nothing |
| A kept `found-once.json`, with settings for another address | It founds only for the node and the address that it names |

`promote` has no option to skip the check. An original that answers can be stopped, and a revoked node's answer is not believed.

## What cannot be closed

A promotion exists for the case that the original is lost, so it must succeed when the original is silent. An original that is paused or cut off is silent too. In both
runs the restored cluster sees the same, so it must do the same. The original, for its part, sees only an outage, after which it has to serve. A lease from a third party would
tell them apart, and would make that party the thing that cannot be lost.

The same argument covers a copy or a kept ticket that has the original's own address on another machine: it sees what the node would see after its machine was replaced. It halts once its call to that address reaches the original.
`OriginalReturnsAfterPromotion` shows what remains.

**Tests.** `RestoreTest.aRestoreIsNotPromotedWhileItsOriginalAnswers`, `CopiedNodeTest.aCopyOfTheOnlyNodeIsRefusedElsewhereThoughTheNodeDoesNotAnswer` and `SetupTest.aKeptTicketFoundsNothingAtAnotherAddress`.
Tests that promoted beside a running original now stop it first.

**Cost.** `promote` waits up to 5 s for addresses that do not answer. A single node whose address was changed needs its old one in `advertise`.
