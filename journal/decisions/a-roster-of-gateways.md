# A large cluster serves from a few nodes

**This holds.**

## Problem

On 244 nodes a read took 40 ms and the plan starved. Every node had a dozen workstations, so none could batch its quorum reads, and [the leader's network filled](../measurements/slow-gateways-and-large-clusters.md#244-nodes-collapse).

## The rule

Above twelve nodes the leader keeps a `Roster` of nodes that do not vote, spread over the zones. It has seven, or one for each 300 sessions. It gains one for each member that is slow, and one every 3 s while most members' threads lag, up to 24. A spare one leaves after five minutes.
Only members are homes. Any other node serves whoever connects, and refers them to the emptiest member within a second. A client that was given one address stays.

Above 24 nodes a commit is sent to the sequencer only once it is staged, so replicas no longer report to the leader.

| question | chosen | instead of | why |
|---|---|---|---|
| Who knows the list | The leader, which repeats it to members and voters | Each node derives it from the ledger, as a study proposed | Load and slowness are not in the ledger. The voters keep the list, so a new leader moves nobody |
| How a client finds a member | It connects anywhere, and is referred | A short list in `Welcome` | Clients count the whole list to tell a restore from a rehearsal (I10). It costs a second handshake |

## Figures

Simulated with [this rig](../measurements/gateway-rig.diff): 3,000 workstations at 40,000 a second, 5% updates, and network cards that can fill. Each row is the last second of one run. Times are p50/p99 in ms.

| nodes | build | gateways | read | update | the plan | the leader's card |
|---|---|---|---|---|---|---|
| 6 | Before | 6 | 5.2/8.6 | 10.0/23 | 15/24 | 38% |
| 244 | Before | 244 | 467/1,019 | 783/1,415 | starved | full |
| 244 | After | 10 and the leader | 5.4/11 | 11.9/26 | 20/32, at its rate | 57% |

[238 real nodes](../measurements/the-full-size-again.md) have since run it, with [further changes](what-grew-with-the-cluster.md). The two changes were measured only together here. The study measured them apart: the bound alone sufficed at 5% updates, and at 20,000 updates a second the second change took an update from 679/1,399 to 14/38.

## What is left

- The roster grows when threads lag, and not when links fill.
- A workstation whose home slides across shards is moved for it, every 45 s in `drift` on the full ship. A member is seldom a replica, so that gains only its neighbours' company. Having no homes in a large cluster was not tried.
- Nodes are chosen by zone and number, not by size. On small nodes the roster grows until they no longer lag.
- After a member dies, its workstations connect anywhere, and so move twice.
