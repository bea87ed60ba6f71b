# Starved nodes collapsed

**Found by** torture runs on shared cores, and then [in the simulation](starved-nodes-in-the-simulation.md). Calls timed out although all nodes ran, and a running client lost its lock.

**How it was traced.** A tap counted the nodes' messages by kind, and the clients' reasons for leaving. With 200 workstations at 6 ms an event, no session was open from the 10th second to the 25th, and the gateways did nothing but pings and openings. There was no election.

## Causes

Each was a fixed time limit that answered a queue with more work.

| feedback | fix |
|---|---|
| A client left a gateway after 0.75 s of silence, and gave up an opening after 4.5 s at most. A dial's ping passes a queue once and an opening twice, so another node always "answered first" | `Liveness` remembers answers that took 0.5 s or more, and stretches its limits, pings and probes by them. A slow dial does not take over. A client that waits for no call stays for 4.5 s, unless another node answers |
| A gateway closed all its sessions once its probe was a second late, even if the answer lay in its own inbox | `ReadIndex` leaves out the gateway's own lag |
| Quorum reads asked every voter again each 20 ms | The pause follows the cores' lag, up to 250 ms |
| Each client that queued for a reservation cost the sequencer four renewals and two resends a second. At 1.2 ms an event, 140 of them fill it. Its steps grew to 10 s | Gateways send renewals in batches, 80 ms apart, once the upgrade is finished. Resends of a reservation back off to 5 s |
| A retry queued anew, for up to 12 s each time | An update numbers its reservations consecutively. After a wait of over a second, `Seniority` gives the next one the same place |

An update that spent most of its timeout queued now throws `OverloadedException`, whichever step runs out of time. It leaves the queue earlier where read indexes are slow.

## Results

Calls that failed in `StarvedNodesTest`, on seed 1. The first three fixes were measured only together.

| load | before | first three, less the idle client's stay | all |
|---|---|---|---|
| Separate objects | 279 | 0 | 0 |
| Twelve shared objects | 76 | 87 | 0 |
| All nodes restart | 975 | 0 | 0 |
| One sum | 151 | 178 | 0 |

Without the idle client's stay, the first load failed on one seed of three. Without the kept place and the rule for the exception, the second failed on two of ten.

Three real nodes shared one core with ten spinning processes. 600 clients updated about every 3 s for 25 s, with a timeout of 15 s. A sixth of them shared four objects. These are single runs.

| | committed | refused | unavailable or in doubt |
|---|---|---|---|
| Before | 593 | 1 | 430 |
| Without leaving the queue earlier | 1,755 | 18 | 59 |
| Before, in a second pair of runs | 1,049 | 21 | 235 |
| With all fixes | 2,038 | 34 | 30 |

## Costs

- A gateway that falls silent while [all nodes are slow](a-stall-taken-for-a-queue.md) is left only after three times their delay, or 15 s at most. A closed connection is left at once, as before.
- An idle client notices a dead network after 4.5 s of silence, and no longer after 0.75 s.
- A renewal may wait 80 ms at its gateway. A lock's lease runs from its stamp, and is no longer.
- A reservation whose request or grant is lost between nodes may wait 5 s for its resend.

## Still open

- On those real nodes, 29 of the 30 calls that still went unanswered wrote the shared objects. That was not traced. `contendedUpdatesDoNotTimeOutOnFarOverloadedNodes` shows the symptom at 15 ms an event, where separate objects still get through.
- At 1.5 ms an event, nodes carry 2,000 mostly idle workstations, but not their return after all nodes restart. All 100 calls of `aLightLoadIsCarriedWhileThousandsReconnect` time out.
- At 6 ms an event, a running client still loses its lock. A stamp passes a gateway's queue twice, and the steps take seconds. `aRunningClientKeepsItsLockWhileStepsTakeSeconds` shows it. Heartbeats would have to pass the queue.
- Additions to one sum still lose attempts, since it has 64 parts. At 2 ms an event, about 280 of 300 writers of rising keys in a table are refused (`writersOfRisingKeysDoNotGiveUp`).
