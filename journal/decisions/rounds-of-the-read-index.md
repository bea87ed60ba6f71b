# Rounds of the read index, and the other waits within a hop

**This holds.** In a small cluster, rounds of the read index begin about a millisecond apart, however slow the network is. Other ways to shorten a hop were tried and not kept.

## The problem

[On six separate servers](../measurements/hops-between-loaded-nodes.md) a read index took 2 ms longer than its round, and a hop 2 to 4 ms longer than a bare one. Rounds overlapped, but began half a round apart, so that a slowed leader was asked less.
That protects a leader of hundreds of nodes. Six asked it only 1,100 times a second.

## The decision

The nodes share 48 open rounds, and each may have 2 to 16. So six nodes begin theirs an eighth of a round apart, twelve a quarter, and 17 or more half a round, as before.
The bounds of 0.9 and 5 ms stay, so nothing changes on a quick network. I3 is untouched: a waiter still joins only a round that begins after it came.

It takes about 1 ms off a read index of 6.4, for 3% more sends. A read's median of 19 ms does not show that beside the noise. The trial had a fixed 0.9 ms, which is what the rule gives six nodes for rounds of up to 7 ms.

## Method

Hosts change latencies more than any of these options does. So [a trial build](switches-for-hops.diff) changes its switches every 0.7 or 0.9 s, in all processes at once and in shuffled order, and leaves out the first quarter of each period.
Each row is 11 to 14 such periods of one run, whose checks all passed. Times are medians in ms, in steps of 3%. CPU is that of the agents' threads, in µs a transaction.

### `drift` at 36,000 a second on six separate servers

With TLS and 3,000 workstations, whose bare round trip was 3.3/20. Both gateways had threads of their own, except in the second row.
The round itself varies by 0.4 between rows that cannot affect it, so the difference of the two columns is the surer figure.

| switch | | read | update | read index | its round | sends | CPU |
|---|---|---|---|---|---|---|---|
| `d` | As before | 19.1 | 30.6 | 6.41 | 4.69 | 3.08 | 201 |
| `o` | One gateway stays on the main thread, as it does until that is 85% busy | 20.4 | 34.7 | 7.04 | 5.31 | 2.98 | 185 |
| `b` | Rounds a quarter of a round apart | 20.4 | 33.6 | 6.21 | 5.15 | 3.14 | 203 |
| `k` | **Rounds 0.9 ms apart** | 19.1 | 32.6 | 5.66 | 4.99 | 3.16 | 202 |
| `a` | A round in every turn | 19.7 | 33.6 | 5.48 | 4.99 | 3.30 | 206 |
| `c` | Every voter is asked, and not the quickest majority | 19.1 | 32.6 | 5.84 | 4.27 | 3.23 | 207 |
| `e` | A gateway's mail ends the core's pause | 18.0 | 29.6 | 5.84 | 4.41 | 3.13 | 203 |
| `f` | The core's mail brings a gateway's turn forward | 19.1 | 31.6 | 6.21 | 4.55 | 3.08 | 205 |
| `g` | Turns 0.18 ms apart on a core without gateways | 18.6 | 28.7 | 5.84 | 4.27 | 3.20 | 206 |
| `i` | The same on the leader | 18.6 | 29.6 | 6.21 | 4.55 | 3.15 | 205 |
| `h` | Turns 0.28 ms apart everywhere | 20.4 | 31.6 | 6.41 | 4.69 | 3.15 | 206 |
| | `k`, `c`, `e` and `i` together | 19.1 | 33.6 | 5.66 | 4.99 | 3.41 | 206 |

### The same on starved servers

[A second trial](more-switches-for-hops.diff), on top of the first, had four gateways on each node and 32 periods for each row. One server's host took 3 cores, the bare round trip between servers was 12 to 39 ms, and a fifth of all transactions starved.
We should have looked at the hosts first. **Nothing helped,** and nothing can be concluded for quiet hosts. Packets are those that the servers received, for each transaction.

| switch | | read index | its round | packets | CPU |
|---|---|---|---|---|---|
| `k` | The gateways on two threads | 13.6 | 12.4 | 4.73 | 299 |
| `w` | On four | 14.9 | 14.0 | 4.73 | 334 |
| `r` | Successive rounds ask different voters | 14.0 | 12.8 | 4.65 | 291 |
| `c` | | 13.6 | 12.4 | 4.76 | 291 |
| `e` | | 14.0 | 12.8 | 4.62 | 295 |
| `g` | Its periods happened to count more finished transactions | 14.0 | 13.2 | 4.07 | 257 |
| `q` | A client turns `TCP_QUICKACK` off before each write, so that its acknowledgement rides on its next request | 13.2 | 12.4 | 4.39 | 288 |

For each send, `q` had 1.38 packets come in, and every other row 1.39 to 1.44. That 3% would make the client need the module `jdk.net`.

### One virtual machine of 32 cores

Both runs shared it, and its host was busy: the processors waited for 400 s in 174. Tails were meaningless, and medians of reads nearly so. All agents were on one thread unless a row says otherwise.

    ./keelson bench --workstations 400 --rate 22000 --max-reads 400 --server-cores 6
    ./keelson bench --workload drift --workstations 250 --nodes 6 --round-trip-ms 3 --jitter --server-cores 6

| switch | `peak-a`: read index | turns | CPU | `drift`: read | read index | its round | sends |
|---|---|---|---|---|---|---|---|
| As before | 1.52 | 0.24 | 85 | 20.4 | 5.84 | 5.15 | 6.18 |
| `b` | | | | 21.0 | 5.66 | 5.48 | 6.15 |
| `k` | | | | 21.7 | 5.66 | 6.02 | 6.37 |
| `a` | 1.34 | 0.24 | 87 | 18.6 | 4.69 | 5.31 | 6.64 |
| `c` | 1.57 | 0.24 | 88 | 18.6 | 4.99 | 4.55 | 7.64 |
| `k` and `c` | | | | 19.1 | 4.14 | 4.55 | 8.00 |
| `i` | 1.22 | 0.33 | 92 | 21.0 | 6.02 | 5.48 | 6.21 |
| `h` | 1.26 | 0.38 | 93 | 20.4 | 6.02 | 5.48 | 6.20 |
| One gateway apart | 1.89 | 0.57 | 111 | | | | |
| Both apart | 1.95 | 0.89 | 131 | | | | |
| That with `e` | 2.02 | 0.90 | 131 | | | | |

## Why the others were not kept

- **A turn costs 50 to 80 µs however little it holds.** So shorter pauses buy about 0.3 ms for a tenth of `peak-a`'s CPU, and a thread for each gateway costs half as much again.
- **Asking every voter** takes 0.4 to 0.6 ms off a round under uneven delays. It adds 5 to 25% more sends, on a network that packets fill. `r` adds none, since an answer also serves all earlier rounds. It has yet to be tried on quiet hosts.
- **`e` and `g`** may each be worth 0.3 to 0.5 ms a hop, for 1 to 2% of the CPU. That is within this run's noise, and all of them together showed nothing.
- **Spreading threads sooner** took 1.2 ms off a read and 4 off an update on separate servers, for 9% more CPU. On one machine it lost both. No rule that we found tells the two apart.
- **A smaller young generation.** We guessed that the collector sets the p99 of `peak-a`. With 256 MB its pauses were mostly 3 to 9 ms, and with 32 or 64 they were 2 to 5. Side by side, reads' p99 was 8.8 against 7.3, 12.0 against 8.8, and 6.7 against 7.5, and with 128 MB it was 7.2 against 7.2 and 8.7 against 7.8. CPU was level.
  That may be a small gain. But more would be promoted, which runs of 15 s do not show, and heavy writes were not tried.
- **A follower that commits on its own fsync,** with three voters, would save an update one hop. Then the leader's commit index would no longer cover all that was acknowledged, and every read index would wait for an fsync. Not built.

## No way to less CPU was found here

A profile of `peak-a`'s main threads at 5,000 a second on shared cores, with the kernel's frames:

| | plain, % | with TLS, % |
|---|---|---|
| Sending, of which the kernel has 20 | 24 | 27 |
| Polling, receiving and decoding | 23 | 32 |
| Pauses | 9 | 6 |
| The agents' logic, of which ticks are 4 | 38 | 30 |

TLS is about a sixth, and over half of that is inside BoringSSL. Netty's handler around it might give 3%. No method of ours has 3% by itself. What is left is one receive and one send for each request, so only fewer requests help.
On the separate servers a gateway sent 25,500 packets a second for 21,800 writes, and received 30,900. So about a sixth are bare acknowledgements. A call with no answer, such as `Forget`, probably causes two.

## What remains

- **The goal of 1.3 bare round trips for a hop is not shown.** In the trial a round trip between cores took 1.2 to 1.4 times the servers' own bare one, and 1.8 times a workstation's. A read of a shard took as long.
- **A server whose host takes its CPU still causes seconds.** One lost 3.7 cores. Its two gateways' threads, which need half a core each, were full, and served 4,500 read indexes a second of 7,000. Five cores were idle.
  We guessed that more threads would give it room. In the second trial they did not: the starved server's own bare round trip was 39 ms. Its workstations must leave it.
