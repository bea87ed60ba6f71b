# The speed changes on separate servers

**The question.** Do the speed changes of 0.7.0 end the backlog of `drift` on six separate servers? [One machine](where-the-round-trips-go.md) cannot offer that load.

[Later runs](where-the-time-goes.md#against-060-at-the-same-time) found no loss while servers have capacity to spare, and still no gain at their limit.

**No gain was shown, and a loss is possible.** Both releases had a backlog in every run of `drift`. The new build had the longer median in all six pairs, and did 12 to 14% less for each server core-second in the three smaller ones.
The hosts starved some server or workstation machine in every run, and another one each time. In most pairs they took more during the new build's run. So this is a warning and not a measurement.

Machines had 8 cores and TLS. Each release used its own workstations, and the newer ones trace every wait. A run is 20 s after 20 s of warm-up, on newly started nodes, so it counts the compiler. All checks passed.
Rows are in the order in which they ran. Times are p50/p99 in ms. The driver of 0.6.0 has no bare round trip, so that column is the servers' medians to one another.

    ./keelson bench join $cluster --slice $I/$N --workload drift --workstations 2000 --seconds 20 --warm-up-seconds 20 \
      --worker-jvm-arg=-XX:+AlwaysPreTouch --worker-jvm-arg=-XX:ShenandoahGCMode=satb

## `drift` at 26,000 a second

2,000 workstations on 12 machines in the first pair, and then on 10.

| build | carried | read | update | the plan, and changes a second | per server core | fetch waits | bare round trip | most cores taken from a server |
|---|---|---|---|---|---|---|---|---|
| `f4e65bfa` | 25,027 | 16/21,365 | 32/21,365 | 12,190/17,957, 24 | 3,415 | 0.72 | 2.0 to 2.7 | 1.4 |
| 0.6.0 | 26,530 | 14/8,651 | 24/8,454 | 2,900/7,963, 61 | 3,863 | 0.74 | 1.7 to 3.4 | 0.7 |
| `f4e65bfa` | 26,049 | 20/4,178 | 37/4,227 | 93/647, 51 | 3,376 | 0.85 | 3.3 to 14 | 4.3 |
| 0.6.0 | 26,368 | 18/3,850 | 32/3,981 | 1,802/6,783, 61 | 3,825 | 0.93 | 1.8 to 2.8 | 2.0 |
| `f4e65bfa` | 22,320 | 41/26,477 | 79/26,477 | 20,316/30,278, 9 | 2,952 | 1.08 | 3.5 to 7.0 | 2.9 |
| 0.6.0 | 25,308 | 32/21,234 | 53/20,709 | 10,027/19,923, 38 | 3,429 | 1.21 | 2.2 to 7.1 | 3.1 |

## At 40,000 a second

3,000 workstations on 18 machines. Each pair had other machines, and the first two pairs ran at once. With bare round trips of over 4 ms nothing can be compared, so these were given up.

| workload | build | carried | read | update | the plan, and changes a second | server cores | most cores taken from a server |
|---|---|---|---|---|---|---|---|
| `drift` | 0.6.0 | 40,429 | 37/17,039 | 57/16,712 | 9,896/18,350, 36 | 10.7 | 0.4 |
| | `cd9f033a` | 38,202 | 45/21,889 | 84/21,627 | 16,646/25,690, 21 | 10.8 | 2.8 |
| `crowd` | 0.6.0 | 40,014 | 15/261 | 28/319 | 124/979, 53 | 7.2 | 0.4 |
| | `cd9f033a` | 28,043 | 1,335/19,530 | 1,098/19,661 | 13,369/18,481, 21 | 7.8 | 3.5, and over 2 from three |
| `drift` | 0.6.0 | 31,956 | 41/27,656 | 69/27,525 | 2,490/8,258, 52 | 9.4 | 3.3 |
| | `f4e65bfa` | 26,471 | 3,752/27,525 | 4,489/27,787 | 20,840/30,671, 10 | 12.9 | 3.0, and over 1 from five |

Serial `drift`, `peak-a` and `peak-b` were not run.

## What to look at

- **Workstations now leave a starved server, but they crowd others.** In the second pair the server that lost 4.3 cores was left with one session. Another had 834 of the 2,000, and one that lost 2.7 cores still served 7,300 read indexes a second.
  In `crowd` the one quiet server had 1,817 of 3,000. With 0.6.0 every follower kept 350 to 440 of 2,000, however starved it was. A network that is full at one node is no better than a slow node.
- **More pages come from other nodes:** 15 to 18% more in the smaller pairs, and 26,600 a second against 9,500 in the last. There a transaction received 47 KB against 27, and a node that sent 335 MB a second had a bare round trip of 31 ms. Moves away from a home's replicas, and more guesses, could each cause that.
- **A starved workstation machine still starves the plan,** in both releases. In the first pair ten of twelve machines had medians of 11 to 25 ms, while the plan's was 12 s.
- **Fetch waits fell by 3 to 11% in the smaller pairs,** and that is all that showed of the gains. The CPU was not profiled.

Choosing quiet machines by a test of 12 s did not work: hosts that took nothing then took 3 cores five minutes later. Switches that change every second [within one run](../decisions/rounds-of-the-read-index.md#method) are the only comparison that has stood this noise.
