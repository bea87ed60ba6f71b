# A frozen leader, and an update's hops

## The leader freezes

Five nodes and 60 workstations of `drift` with 30% updates and small objects, at a round trip of 3 ms with jitter, on a 32-core virtual machine. That is far below the peak. Every answer was right. Worst waits are in ms.

| | read | update | the plan | seconds until normal |
|---|---|---|---|---|
| Before [limits followed the usual hold](../decisions/workstations-that-lag.md) | 598, 537, 602 | 725, 664, 795 | 1,196, 1,212, 1,032 | 3, 3, 2 |
| After | 477, 514, 590 | 573, 606, 619 | 942, 639, 717 | 2, 1, 2 |
| After, serial, in six runs | 598 to 778 | 623 to 807 | 668 to 1,065 | 2 to 5 |

The two serial runs with about a second had starved hosts. In the simulation about 400 ms is the election. A killed or restarted leader was not run again on real processes.

**At the peak the goal of a second is missed.** Among 238 nodes at 40,000 a second, a leader whose machine was destroyed cost reads 2.5 s and the plan 5.8 s. That was not traced.

## An update's hops

A staged commit takes seven hops and two fsyncs: to the gateway, a replica, the leader, the voters, the leader, the gateway and the client. With jitter a mean hop is 0.62 of the median round trip, so those alone are 4.8 round trips.
[The measured commit](where-the-round-trips-go.md#the-hops) takes 5.2, and the median update 7.1 with its misses. The 13 on separate servers come from the length of each hop. **No hop was removed.** These were reasoned, and not built:

| hop to remove | what stands in the way |
|---|---|
| Voters acknowledge to the gateways too | Five times the acknowledgements, on a network that [charges for each message](where-the-time-goes.md) |
| All small writes go in the log | The leader would send 110 MB a second for `drift` |
| Deciding once the gateway's own replica has the writes | A committed decision could lose its only copy (I1) |
| Allocating pages ahead | It touches a tenth of the updates, and not the median. The wait also keeps new objects out of a shard that has lost its majority |
