# A network stall was taken for a queue

**Found by** an independent model tester, on real nodes. It came with the fix for [starved nodes](starved-nodes-collapsed.md), and was never released.

After the workstation's network had stalled once, a frozen gateway held a client for up to 15 s. An edit took 6 to 15 s to go offline, or threw.

## Causes

`Liveness` took any slow answer for a queue, and stretched every limit by it. `Presence` went offline only once the session was closed.

## Fix

- Only the second slow answer in a row delays the search for another gateway by its length. A single one counts as 0.5 s, however long it took.
- A standby whose first ping was slow pings again, and only that answer shows a queue.
- After its 3 s, an edit goes offline if the gateway is silent, even if the session is still open.

## What failed

| a single slow answer stretches | `StarvedNodesTest` |
|---|---|
| Only the wait while no other node answers | Two loads failed on seed 1 |
| Also probes, the wait for a quorum, and openings | Separate objects: calls timed out on 8 seeds of 20, up to 73 |
| Also pings and the search, as a queue of 0.5 s (chosen) | On 3 seeds of 20, up to 19 |

The same run of the code before this fix did not finish, so some tolerance of overload may have been lost. The collapse had cost 279 calls.

## Several slow answers in a row

These still counted as a queue, which each prompt answer only halved. So a gateway that froze after a few stalls, or after it alone had been slow, held its client for up to 15 s.

Now one round trip of under 375 ms ends the queue. And a queue delays the search for another gateway only once such a search has come to nothing, so each slow spell has one search after 1.5 s of silence.

| what was tried | seeds on which `updatesOfSeparateObjectsDoNotTimeOut` failed | calls that timed out |
|---|---|---|
| Before | 3 of 20 | Up to 19 |
| Only another node's slow answer shows a queue | 20 of 20 | 184 to 270 |
| Search after every silence of 1.5 s, and move only to a prompt node | 20 of 20 | 65 to 155 |
| The same without ever moving | 6 of 6 | 56 to 155 |
| One short dial for each such silence | 6 of 6 | 70 to 149 |
| One short dial in 10 s | 7 of 12 | Up to 76 |
| One short dial in 30 s | 4 of 12 | Up to 19 |
| One search for each slow spell (chosen) | 2 of 20 | Up to 5 |

The guess was that needless moves do the harm. It is the dials themselves: these nodes have no time for three more events with each call.

## Still open

- A gateway that freezes while all nodes are slow, before any round trip has been quick again, holds a client for three times their delay, or 15 s at most. Only asking another node tells it from a queue, and the table shows what that costs.
- `updatesOfSeparateObjectsDoNotTimeOut` fails on seeds 2 and 8.

**Tests:** `AfterANetworkStallTest` and `PatienceTest`. The case of a gateway that is cut off passed before the fix too. `aGatewayThatFreezesJustAfterAllNodesWereSlowIsLeft` is expected to fail.
