# How a client dials, backs off and waits

## Silent addresses

A client tried one node at a time, with the node of its last session last. Behind a firewall that lets one node of five through, a dropped connection cost 12.1 to 12.5 s.

| option | verdict |
|---|---|
| Dial all nodes at once | Not built. 3,000 clients on 24 nodes would make 72,000 handshakes just when the nodes are busiest |
| Race only TCP connects, which cost a node nothing | Not built. A frozen node and a proxy both accept a connection |
| Try the last gateway first | Not built. After the usual failure, a frozen gateway, it costs a timeout |
| Keep the order, and dial others beside it after 0.25, 0.5, 1, 2 s of silence and so on, the last gateway first (`ParallelDials`) | Chosen: 2.3 to 2.4 s, of which 2 s is asking the silent nodes about revocations. Half a minute of silence adds seven dials |

A gateway that was left because it reached no quorum would win every race, so it is left out.
The extra dials do not advance the order, since the rules about strangers and denials need every address to have its turn.
`LifelineTest` counted all open links of a client without locks. It now leaves out these dials, which `DiallingTest` bounds.

## Denied clients

A hundred idle workstations with revoked credentials made 480 to 530 handshakes a second, and kept 1.5 to 2 cores of the nodes busy.
Once most attempts were denied, the pause now doubles from 1 s to 30 s. That leaves 7 handshakes a second after 15 s, and no CPU that shows.
One node's denial is not enough, since that node may be the revoked one while the others restart. A call shortens the pause to 0.4 s, and not to nothing, or a program that retries in a loop would dial without a pause.

## Wake-ups

In `peak-a`, 32% of a workstation process's samples were in parking and waking threads. Two of the wake-ups were the client's own, and only for virtual threads:

| | share of samples | now |
|---|---|---|
| Each write was handed to a platform thread, in case the socket was full | about 7% | A virtual thread writes up to 4 KiB itself if all earlier calls are answered, since the socket is then empty. The JDK then makes the socket non-blocking, and the reader's extra system calls take back a little over 1% |
| A timed park wakes the JDK's timer thread | 7% | With a deadline over 2 s away, it parks with no timer, and the watchdog wakes it twice a second (`Waiters`) |

Parking and waking are now 19%. These are single profiles on a busy machine, where the CPU for a transaction did not fall: 690 µs before and 704 after, with the compiler still at 8% in the second.
`Headroom` and `ViewLock`, the suspects, are 1% and 2%. Waiting for memory in the cache is 16%, and the benchmark's own checks and count of needed bytes about 15%.

## A suspected regression

Three alternating runs had shown `86c669df` using a fifth more workstation CPU than 0.4.0 in `peak-a` with the leader killed, where `8f6022e7` had not. Two changes to connecting were suspected.
Five alternating runs of those two commits show no step between them:

| | per server core | workstation µs a transaction |
|---|---|---|
| `8f6022e7` | 953, 975, 1,050, 1,085, 1,022 | 1,162, 1,043, 955, 908, 1,027 |
| `86c669df` | 942, 1,126, 1,118, 970, 1,056 | 1,130, 868, 923, 1,079, 1,033 |
| 0.4.0, in the earlier set | 1,093, 1,062, 1,079 | 903, 976, 863 |
| `86c669df`, in the earlier set | 953, 986, 909 | 1,106, 1,038, 1,213 |

One commit's runs spread as widely as the gap, so three runs of 15 s cannot show a difference of that size. On a starved host three more had shown it too: 895, 849 and 793 against 753, 750 and 794.
So a smaller cost against 0.4.0, from before `8f6022e7`, is not ruled out. The count of needed bytes, which 0.4.0's benchmark lacks, is 5% of a workstation's CPU.
