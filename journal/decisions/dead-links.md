# Keelson finds dead links itself

**This holds.** It replaces TCP's own timeouts, which [TLS and connections](connections.md#a-dialed-node-answers-the-hello) chose.

**The problem.** An independent model tester cut a node off for 119 s, with a temporary folder mounted `noexec`. Netty then has no epoll, NIO has no `TCP_USER_TIMEOUT`, and TCP backed off for two more minutes after the repair.
The same tester found that `status` said healthy while a connection for large messages was broken: it was dialled only when needed, and nothing watched it.

**What makes it hard.** On one connection, a paused node and a dead link look the same. The kernel could tell them apart, since a paused node's kernel still acknowledges.

| option | verdict |
|---|---|
| Set `TCP_USER_TIMEOUT` under NIO by reflection | Not built. Linux only, and blind to a proxy that acknowledges and delivers nothing |
| End any link that is silent for 2 s | Not built. Each pause would lose the queued messages, and a starved node would be given handshakes to do |
| Pings from the logic, beside `Here` | Not built. The core knows nothing of connections, and every simulated run would change for a fault that the simulation lacks |
| A new ping message | Not built. A 0.6.0 peer would not answer, so an upgrade would need a second mechanism |
| Ping a quiet lane, and judge a silent one by a new connection (`LinkWatch`) | Chosen |

## The rule

A lane with a member is pinged after 1.25 s without a byte. A busy one never is, and nor is an idle one for small messages, which hears `Here` each second. `Arriving` counts as a byte of the bulk lane, since a ping can wait for minutes behind a large message.
The pings are `AskTime` and `Sounding` with the number -1, which 0.6.0 answers on the same lane. After 2 s of silence, a probe connects with the hello of a namesake, which displaces no connection.

| the probe finds | so | the lane |
|---|---|---|
| No connection within 1 s, and neither lane has heard anything | The machine is cut off | Ends, after about 3 s in all |
| A connection, and no answer | The node is paused, or its core or reader has stalled for 0.5 s | Stays |
| An answer | The node runs | Ends unless it is heard within 2 s |

Silence is counted in the ticks at which this node was reading, so its own pause proves nothing against a peer. Connections with a node that is no member end after 30 s of silence.

**Clients** needed nothing new. A gateway's lease already ends any connection after 10 s of silence, with or without a session, and a site node's does too. The socket options were dead weight, and are deleted.

**Health.** The bulk lane is now opened as soon as the other works. Its failures reach the logic only if a message waited. A node reports each broken one as a gauge, since a new field of its status would not be sent until an upgrade is finished.

## Costs and limits

- The logic hears of a cut-off node after about 3 s, where epoll gave 2. Elections do not wait for that.
- An idle pair of nodes has four connections, not two, and exchanges a ping and a pong every 1.25 s. A paused node gets a probe from each peer every 2 to 3 s.
- A 0.6.0 node answers probes even while its core is stalled. So one whose core alone stalls for over 4 s is dialled afresh.
- A path that passes pings and drops only full-sized packets is dialled afresh whenever a large message sticks. It looked healthy in between, until [new connections were tried with a burst](../bugs/slow-links-and-misleading-refusals.md#a-path-that-drops-only-full-sized-packets).

**Tests.** `DeadLinksTest`, through a relay whose own TCP acknowledges everything, `HealthTest` and `WebTest`.

## Checks

| what | result |
|---|---|
| The tester's partition of 119 s without epoll, three times | Healthy 11, 4 and 4 s after the repair, on a loaded machine. It had taken two minutes |
| One new node without epoll beside two of 0.6.0: idle for 12 s, an old one paused for 15 s, the new one for 10 s | No lane was ended. Each unanswered probe logs "no hello came in time" |
| Torture seed 66001: only `reset`, `reset-bulk`, `reset-clients` and `forget-links`, without epoll | 17 faults, no violation |
| Seeds 66002 (without epoll) and 66004, drawing from all faults | 16 and 9 faults, no violation. Only the first drew a reset |
| Seed 66003: the resets beside pauses, a slow CPU, kills and an upgrade, with restless threads | 7 faults, no violation |

The cost to a commit was not measured. A message from a peer gains one store and five checks of its type.
