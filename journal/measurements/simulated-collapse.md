# The collapse of the commit path, in the simulation

## The problem

Six real servers do not carry `peak-b` with slack ([carrying the peak](carrying-the-peak.md)). Each trial on separate machines takes many minutes, and their hosts change latencies twofold within an hour.
A redesign needs a yardstick that gives the same answer twice.

## The model

`SixServers` runs the real nodes and clients on the virtual clock. Two things can fill: each agent's thread, at 6 µs an event, and each node's network card, which charges for bytes and packets in both directions.
It has a fifth of the workstations at five times the cost. The costs were fitted so that it collapses where the real servers did, so **that it collapses there proves nothing**. What it can show is how a change moves that point.

| option | why not |
|---|---|
| The existing bandwidth of each route | Real cards fill with packets, and all of a node's connections share one |
| Reporting each card's true bytes to the outlier check | The scaled bytes look idle, which would not excuse a full card's slow round trips. Nodes report a fixed 150 MB/s, as a busy real one does |
| A test of real processes | It would assert speed |

The first draft checked no answers. Each value now counts its writes, and an audit compares their sum with what was acknowledged.

## Figures

`./keelson simulate capacity --seconds 2 20000 28000 34000 48000 48000 80000 20000 20000`, seed 1, early in the work on 0.5.0, with the commit path of 0.4.0. It takes about 40 s.

| offered | carried | p50/p99, ms | attempts | backlog | the six cards, % busy |
|---|---|---|---|---|---|
| 20,000 | 20,010 | 23/95 | 1.39 | 580 | 67, 58, 60, 39, 39, 39 |
| 28,000 | 27,835 | 26/87 | 1.35 | 815 | 64, 84, 85, 42, 44, 44 |
| 34,000 | 31,055 | 46/646 | 1.57 | 7,585 | 69, 98, 100, 53, 51, 53 |
| 48,000 | 31,073 | 227/1,622 | 1.74 | 42,480 | 72, 99, 100, 70, 68, 69 |
| 48,000 | 31,553 | 626/2,796 | 1.72 | 75,355 | 73, 97, 100, 73, 74, 72 |
| 80,000 | 33,490 | 944/4,092 | 1.78 | 168,555 | 76, 99, 100, 85, 85, 83 |
| 20,000 | 29,953 | 2,228/5,359 | 1.71 | 148,690 | 73, 96, 100, 71, 69, 67 |
| 20,000 | 27,420 | 3,985/6,600 | 1.66 | 134,065 | 69, 94, 100, 56, 56, 56 |

The cards of the leader's two partners fill first. Nothing is refused, and 4 s after the overload the waits are still growing. Offered 80,000 straight after one second at 16,000, it carried 25,395 with 2.45 attempts.
The draft carried 27,000 to 28,000 of 48,000. It differed in the product that it ran and in its random numbers, and the gap was not traced.

## Left to do

[Even load](even-load.md) and [the commit window](commit-window.md) have since ended the collapse, which `SixServersTest` now asserts. 48,000 are still not carried. An event costs the same whatever it does, and every agent has a thread,
so work that moves off the leader's thread shows only as far as its events do.
