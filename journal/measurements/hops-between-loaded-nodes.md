# Hops between loaded nodes

**The question.** On six separate servers at 40,000 transactions a second, `drift` fell 7 s behind although no server was out of cores, and a round trip between two nodes' agents took 2.8 bare ones.
Where does that time go: threads, pacing, rounds of the read index, or packets? [One machine of 32 cores](where-the-round-trips-go.md) offers only 7,800 a second, and there a hop took 1.2 to 1.3.
The smallest cluster that can tell is those six servers of 8 cores, and sixteen such machines for 3,000 workstations.

**The answer.** Mostly the network. Under load the bare round trip between two servers grows from 2 or 3 ms to 6 to 11, and a hop takes only 2 to 4 ms more than that.
The 2.8 was measured against a workstation's round trip, which is shorter. Nine in ten of a gateway's sends go to workstations, so their requests and bytes are what fills it.

## The baseline

`5d8a08e2` with TLS and default settings, on virtual machines whose network is a tunnel that runs on their own cores. Their hosts took up to 2 of a server's 8 cores, and up to 1.9 of a workstation machine's.
Each row is 15 s after 15 or 20 s of warm-up, and all checks passed. Times are p50/p99 in ms. The last two rows left out the worst workstation machine.

    ./keelson bench join $cluster --slice $I/$N --workload drift --workstations 3000 --rates 40000,40000 --seconds 15 --hops

| carried | read | update | the plan | a workstation's bare round trip | fetches and KB a transaction | workstation machines with a median over 0.25 s |
|---|---|---|---|---|---|---|
| 38,832 | 23/18,219 | 41/17,957 | 8,520/14,615 | 2.6/12 | 0.85, 27 | 1 of 16 |
| 38,440 | 41/17,957 | 63/17,826 | 7,569/11,928 | 6.8/32 | 1.18, 33 | 3 of 16 |
| 40,005 | 42/9,241 | 65/9,110 | 7,274/13,107 | 5.5/30 | | 3 of 15 |
| 39,446 | 41/4,719 | 66/4,784 | 963/2,916 | 5.8/30 | 1.26, 30 | 1 of 15 |

The servers in the last row. Waits are means in ms, and the bare round trip is ICMP to the other five.

| | the leader | the five others |
|---|---|---|
| Read indexes a second | under 100 | 7,100 to 8,000 |
| Sends a second, and MB | 5,400 and 12 | 21,400 to 22,900, and 227 to 248 |
| The main thread, % of a core | 54 | 30 to 39 alone, and 58 to 70 with a gateway |
| A gateway's own thread | | 52 to 67 |
| The process, and the whole machine, in cores | 0.9 and 1.8 | 1.5 to 2.1, and 3.1 to 3.7 |
| Bare round trip (2.6 to 3.8 when idle, and 6.7 on one) | 6.2 | 6.9 to 10.6 |
| Round trip between cores | 9.1 | 9.3 to 14.0 |
| A round of the read index | 7.9 | 8.4 to 14.3 |
| A read index at its gateway | 8.1 | 9.3 to 16.0 |
| A read of another node's shard | 9.2 | 9.5 to 14.4 |

- **The p99 of reads belongs to a few starved workstation machines.** On the others the median was 20 to 80 ms. The plan's writers then wait for those machines' reservations: 0.5 to 0.9 s on average.
- **Slowness feeds itself.** Read-ahead falls, so fetches and bytes rise.
- **The leader's network is idle,** while the other five are full.
- **A read index waits 2 ms for its round to begin.** Rounds do overlap, but half a round apart. So the suspicion that they wait for one another was wrong.
- **The figure for a round trip between cores is too high.** Idle, it was 2 ms over the bare one, while a round of the read index was not. A pulse is stamped early in a tick, and leaves after it, on both nodes.
- **A gateway's turn takes over a millisecond** at two thirds of a core. A request waits for about one turn on its way in, and a read index for another on its way out.

## Do the pings between all pairs cost the 1 to 8%?

[No.](the-fixes-against-0.6.0.md) Only a lane that has been silent for 1.25 s is pinged. Idle clusters on four shared cores, for 20 s each:

| for each node, 0.6.0 and `5d8a08e2` | 3 nodes | 16 nodes |
|---|---|---|
| Sends a second | 61, 63 | 108, 121 |
| Turns a second | 186, 223 | 209, 243 |
| Sockets in the cluster | 8, 12 | 255, 480 |

At 22,000 transactions a second on an otherwise idle machine, 0.6.0 did 8,497 (on a busy host), 9,722 and 10,384 for each core-second, and `c2bd6517` in turn 10,338, 10,795 and 10,297. So there the loss itself does not show.

The pings are 0.8 sends a second for each other node. The turns are the watch's own timer of 25 ms, which a busy thread takes along with other work.
By arithmetic, one of 240 nodes makes 190 such sends a second, which is under 1% of a core, and has 956 sockets to other nodes instead of about 490. That size was not run.
