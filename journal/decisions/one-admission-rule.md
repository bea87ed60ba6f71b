# One admission rule

**This holds: two single rules were built, and neither is in the product.** The [limiters](../measurements/each-limiter-switched-off.md) stay as they are.

## The problem

`Admission` holds reads back by the lag of threads, and the window holds commits' answers back by their writers' backlogs. So nothing acts when reads fill the network cards, and the deck plan then starves.

## The two rules

- **[One window](one-window.diff).** Read indexes go through the commit window, and `Admission` is deleted, which leaves 245 lines fewer. The backlogs of all workstations set it off, and only the writers' bring refusals. It is complete, with a test.
- **[One pace](one-pace.diff),** a prototype. A gateway lets transactions end at a rate, which it lowers while even the quickest read index in 50 ms is late. It would replace `Admission` and `WindowSize`.

## In the simulation

One seed each. A cell is transactions a second, and then the plan's changes. The first three rows are `OverloadTest`'s floods, and the others are `SixServers`. The window's figures are of a first draft.

| | as it is | one window | one pace |
|---|---|---|---|
| Updates fill the gateways | 22,870; 47 | 23,418; 52 | 23,404; 49 |
| Updates fill the cores | 9,367; 43 | 9,533; 59 | **7,023; 11** |
| Reads fill the gateways | 32,086; 48 | 29,439; 59 | 28,645; 50 |
| The same from 16 threads a client | 26,186; 49 | 23,539; 67 | |
| The same from 64 | **5,808; 0** | **17,567; 1** | |
| Updates fill the cards | 48,703; 46 | Not run | 53,523; 47 |
| Reads fill the cards | 226,210; **18** | 149,120; 33 | 128,070; 68 |
| Uneven delays and no overload, 120,000 offered, mostly reads | 119,097; 36 | 118,807; 37 | **86,150;** 47 |
| The same, 26,000 updates offered | 25,270; 45 | Not run | **7,050;** 49 |

The pace is best where a card is simply full. But delays that last longer than its period look like a queue, and it then throttles a healthy cluster, as [the first window did](../measurements/commit-window.md#it-throttled-a-healthy-cluster).

## On real processes

Five nodes on one core, and 300 workstations of `peak-a` with small reads on three, offered 11,000 a second. The machine was busy with other work. Three alternating runs, whose checks passed.

| | carried | the plan's changes a second |
|---|---|---|
| As it is | 6,978; 5,624; 3,575 | 4.8; 4.5; 1.9 |
| One window | 4,107; 4,395; 6,091 | 6.0; 6.0; 6.6 |

## Why neither

The plan starved with both on real processes, and the window gives up a third of the reads where cards are full. That would deepen the backlog of a cluster that is only a little over its capacity, which is the common case.
A quiet run on separate servers could still decide for the window.

On separate servers the plan starves [while tunnels are four fifths busy](../measurements/where-the-time-goes.md) and hosts take cores. No admission rule can help there: a hop of 10 ms puts the plan at [its bound](workstations-that-lag.md#the-bounds).

A flood of reads from 64 threads a client starves the plan under any of these. The client's limit on reads would have to heed the gateway, as that on updates does.
