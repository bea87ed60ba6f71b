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

## Still open

- A gateway that freezes just after several slow answers in a row still holds a client for up to 15 s.
- `updatesOfSeparateObjectsDoNotTimeOut` fails on seeds 2, 8 and 9.

**Test:** `AfterANetworkStallTest`. Its case of a gateway that is cut off passed before the fix too.
