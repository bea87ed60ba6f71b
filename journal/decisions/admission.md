# Admission: why overload fed itself, and the two limits that stop it

This replaces the limit in [overload.md](overload.md).

## The problem

On separate machines `peak-b` carried 22,954 a second when offered 25,000, and 17,487 when offered 40,000. With no hot object at all, 12 servers that were offered 40,000 carried 29,807,
at 1.64 attempts and 2.92 requests a commit. Healthy runs take 1.3 and 1.4. So a backlog cost more than the load that made it.

Our one machine was too busy to show this, so we gave the simulation's threads a cost for each event, and ran a miniature of the benchmark on it (`Shipyard`). The old limit then fell from
11,355 a second to 8,766 at 40,000 offered. That is 77%, where the machines gave 76%. **Every figure below is simulated, from one seed,** and a small change moves one by about 5%.

Three loops showed:

- **A workstation's own updates doomed each other.** In a backlog it runs four at once, and two in one home conflict two times in five. With one at a time and no limit at the gateway, the same cluster carried 14,301.
- **Long queues at the threads** made everything stale, and the deck plan's writers did 15 changes a second of their 50.
- **The old limit hardly acted.** Its signal was the time of a read index, which a jittery network raises too, so its floor had been lifted to 256 a gateway. And it held commits, which went stale.

## Options

Three nodes and 600 workstations. An event costs a gateway 60 µs and a core 20. Unaided, this cluster carries about 12,000 a second. It is offered 36,000.

| design | carried | attempts | the plan's changes a second |
|---|---|---|---|
| No limit | 8,580 | 1.64 | 41 |
| The old limit (40,000 offered) | 8,766 | 1.58 | 47 |
| Gateway: a rate, steered by lag | 7,829 | 1.32 | 39 |
| **Gateway: a count in flight, steered by lag** | 10,969 | 1.07 | 52 |
| Client: wait at a read of what its own commit in flight writes | 9,366 | 1.19 | 26 |
| **Client: fewer updates at once while they lose to each other** | 12,019 | 1.29 | 51 |
| **Both** (`05451176`) | 11,038 | 1.17 | 45 |

The losers were throwaway patches, and were not committed. The rate swung between 500 and 5,000 a gateway, since it acts on a queue and learns of it late. A count corrects itself at once.
Waiting at the read still leaves four updates in flight against the neighbours.

The client's limit alone is best here, and we hoped to delete the gateway's. But it cannot go below one update for each workstation. With 1,600 of them:

| bottleneck | carries at least | client's limit alone | both |
|---|---|---|---|
| The gateways, as above | 11,878 | 11,493, and the plan 14 | 11,568, and the plan 52 |
| The leader (50 and 20 µs), with round trips of 2.5 ms | 9,994 | 1,883, and the plan 2 | 9,193, and the plan 33 |
| Reads: 95% read-only, 600 workstations (10 and 60 µs) | 33,610 | 34,743, and the plan 18 | 30,030, and the plan 58 |

So the gateway's limit stays, as the last resort. Holding an update back costs a refresh, which this model prices as high as a commit. That is why it starts only at 6 ms of lag.
When it started at 2 ms, a cluster that carries 13,000 fell behind at 11,000.

Not built: delaying the answer to a commit in place of the next refresh. It saves that request, but bounds nothing until every client's threads are all waiting.

## On real nodes

Our only machine had a load of 50 to 90 on 32 cores. There `keelson torture overload`, with three nodes on two cores, found a capacity of 7,307 a second, served 50% of that at three times it, and had not
recovered 15 s later. Minutes later the same nodes on three cores carried 15,000, so that run says little. But it made us doubt the floor of 48, since nodes that share cores lag whatever they admit.
We switched the floor every 3 s within one run, at 36,000 offered:

| floor | 48 | 144 | 1,000 |
|---|---|---|---|
| carried, mean of 12 to 14 seconds that each varied by about 20% | 12,703 | 15,025 | 15,835 |

That load has no conflicts and no hot object, so it shows only what a limit costs. We tried a floor of 96 in the simulation. With the gateways as the bottleneck it carried 10,064 against 11,151, the plan fell from 46 to 32,
and `OverloadTest` failed. So the floor stays at 48, and may cost nodes that share cores a tenth to a fifth of their throughput under overload. The two gateway designs in the first table had lower floors.
With three cores to themselves, the nodes of `fa87dc93` then served 22,075 a second at three times a capacity of 18,906, and recovered in 3 s. The capacity was found on colder code, so 116% flatters.
Nothing has been run on separate machines since this design was built.

## Wrong guesses

- We began at the gateway, and tried one update at a time only as a control.
- Halving the client's 64 places at each loss took a second to reach its four threads. It now shrinks from the number that are running.
- The gateway first had no limit until it saw lag. A lagging leader's news comes late, and by then the cluster had collapsed. It now always has a generous one.

## What remains

- The aim of 90% is not met in every case. Once gateways pooled a hot object's readers, capacity rose, and three times it was served at 83% (gateways the bottleneck: 11,151 of 13,477), 84 to 92% (both: 13,260 and 14,564 of 15,841) and 91% (the leader: 10,849 of 11,880).
  The first second of such a step is worse. What is lost is mostly the refresh.
- Near 2.5 ms of round trip the plan's writers do about 35 changes a second under overload, and fall behind.
- Holding reads back costs about a tenth of their throughput. We pay that so that the plan's writers do not starve.
- If the disks or the network are the bottleneck, no thread lags, and only the client's limit acts.
