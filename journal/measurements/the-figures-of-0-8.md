# The figures of 0.8.0 on one machine

Keelson and Valkey took turns three times on an idle virtual machine of 32 AMD EPYC cores, with three replicas and fsync, and without TLS. Every run passed its checks, and none is left out.
The build was `22eef8e9` with [shared side threads](../decisions/gateways-share-a-thread.md). Four small fixes came later: of the merges' pace in a flood, of slow readers, of the wait for a log that has carried little, and of open transactions.

    c="--workstations 1000 --server-heap-mb 8192 --warm-up-seconds 60 --seconds 120"
    ./keelson bench --workload peak-b --rate 14000 $c --seed 101    # and 102, 103
    ./keelson bench --workload peak-a --rate 28000 $c --seed 101
    ./keelson bench --workload peak-b --store valkey --workstations 400 --rate saturate --server-cores 4 --warm-up-seconds 8 --seconds 8 --seed 101

Valkey was conda-forge's, behind 0.7.0's driver. Times are p50/p99 in ms. "Stolen" is the seconds that the host took from all cores during the command. Nothing was refused.

| workload | seed | limits | seconds over a limit | per core | read | update | the plan | worst wait | stolen | Valkey per core | ratio |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-b` | 101 | **missed** | 53 | 4,147 | | 10.2/57.1 | 13.0/221 | 897 | 294 | 1,786 | |
| `peak-b` | 102 | held | 12 | 5,323 | | 8.6/27.9 | 10.7/33.8 | 154 | 6 | 2,223 | 2.39 |
| `peak-b` | 103 | held | 4 | 5,487 | | 8.5/26.5 | 10.1/29.4 | 115 | 7 | 2,294 | 2.39 |
| `peak-a` | 101 | **missed** | 33 | 11,931 | 2.6/10.24 | 5.1/17.3 | 6.0/20.5 | 110 | 9 | | |
| `peak-a` | 102 | held | 26 | 11,608 | 2.7/8.16 | 5.1/15.0 | 5.9/19.2 | 87 | 7 | | |
| `peak-a` | 103 | held | 18 | 11,942 | 2.6/7.26 | 5.0/14.3 | 6.2/16.8 | 66 | 4 | | |

**0.7.0 did not take turns with this build,** for lack of time. Earlier that day, on another such machine, it held the limits of `peak-b` in none of three runs of two minutes. It had 3,573 to 4,116 per core, and a p99 of 229 to 504 ms.
`0860b765` took turns with it there, and held them in all three, with 4,255 to 4,632 and a p99 of 16 to 24.

**These runs contain no merges,** and 0.7.0's did. Since `0860b765` the first come [after about six minutes](../decisions/smooth-background-writes.md). They would add 15 to 20 µs to a commit's 185, which makes the ratio about 2.2. Where a patch brought them forward, the limits held in two runs of three with the new pace, and in none before.

## The goals

| goal | result | what stands in the way |
|---|---|---|
| `peak-b` within the limits in every calm run | Both calm runs. The third had a starved host | Not shown with merges, or in three calm runs |
| `peak-a` likewise | **Missed** in one of three, by 0.24 ms | [The collectors' pauses and the batches](../decisions/gateways-share-a-thread.md#shorter-batches-for-peak-a-not-kept). Shorter batches give 2 ms for 18% more CPU |
| Normal within 1 s after a pause of 200 ms, with nothing refused | Nothing was refused on a calm host. **The time is not shown:** a node's pause spoils two seconds of the timeline, and once three | [The backlog itself](../decisions/a-hiccup-stays-a-hiccup.md#with-all-changes) |
| 2.3 times Valkey in `peak-b` | 2.39 as measured, and **about 2.2 with merges,** by arithmetic | Sockets, and [requests that are at their floor](../decisions/longer-batches-for-updates.md) |
| `oo7`'s hot traversal no slower than 0.6.0 | [Level](oo7-against-0.6.0.md), on a busy machine | |

[Six servers](the-peak-for-minutes.md#the-goals) judge the rest. The updates' median has risen from 6 ms to 8.5, and their p99 from 16–24 to 27–28, since `0860b765`. That is probably the price of the longer batches.
