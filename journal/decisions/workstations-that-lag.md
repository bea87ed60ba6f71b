# Workstations that lag

**This holds.** It extends [rounds for slow updates](a-third-for-slow-updates.md) to workstations that do not know that they are slow.

## The problem

On separate machines, [one starved machine of twelve starved the deck plan for all](../measurements/the-speed-changes-on-separate-servers.md). The client chose how long its reservation might keep others waiting:
100 ms at least, and up to eight times what its own commits took. A starved client asked for the most, and could not tell, since it also saw its grants late.

## The bounds

With a mean round trip R and an fsync F:

| | bound | simulated at a median of 3 ms, where R is 4.3 |
|---|---|---|
| Changes of one object a second | 1 / (2R + F): to the writer and back, and to the voters and back. Less would show a value that may never commit | 128. At 8 ms it is 60, and at 12 ms 43 |
| A serial change with no readers | 3R + F | 13.7 ms |
| The same among updating readers | That, and one reader's hold of 2.5R + F. An earlier acknowledgement would make those readers lose | 17.7 ms with 80 readers a second, and 24 with 400 |

So two serial writers make 50 changes a second up to an R of about 7 ms, and the acknowledgement's wait for readers is the design's price.
An update that reads the plan and takes T needs the plan to stand still for T. **So if a starved workstation is to commit at all, some changes must wait for as long as it takes.** Only their share can be chosen.

## The rules

- A gateway times each session's turns, from a grant to its commit, and sends the median of five with the next request. That covers older clients too.
- A first attempt may hold others up for 2.25 usual holds and two of its own turns. Its retry gets what it asks for.
- A workstation whose turns take four times the usual lags, if that is over 24 ms for a writer or 64 for a reader. It goes in rounds, which then take a quarter of the time. Its limit is one turn, and grows by half with each retry.

## In the simulation

Real nodes and clients: six nodes, twelve machines, 24 writers, 200 to 400 updating readers a second, and uneven delays. A starved machine freezes all its workstations at once, for random times. Single runs of 15 to 25 s.
Cells are the p50/p99 in ms of the **other** machines' changes, and then the starved machines' changes a second, of 8 offered.

| design | two machines lose 95% in bursts of 100 ms, at 3 ms | two lose 97% in bursts of 40, at 5 ms | one loses 90% in bursts of 300, at 3 ms | serial writers, one machine as in the first |
|---|---|---|---|---|
| Before | 1,986/5,402; 6 | 552/1,130 and 289/900; 8 | 33/429 | 3,271/4,815 |
| Rounds by the turns, with limits of 1.5 turns and pauses of four | 34/462; 1 | 98/328; 3 | 32/705 | 118/518 |
| The same with limits of half a turn | 41/277; 3 | 99/364; 4 | 49/509 | 152/881 |
| The same with a whole turn, doubled at a retry | 46/342; 3 | 84/298; 4 | 38/922 | 346/1,051 |
| **As chosen** | **49/338; 2** | **92/273; 3** | **40/482** | **227/888** |
| No memory, and no regard for what the client says: a round after two overruns | 57/312; 5 | 144/444; 7 | 30/308 | 96/647 |
| [That, but long bodies and distance are honoured](limits-without-memory.diff) | 56/265; 5 | 359/718 and 400/911; 7 | 33/527 | 237/765 |

- **The starved machines pay.** Their writers fall behind where they used to slow everybody, here by 12 s within 20. Each still gets turns, oldest first, and one that queues for its whole timeout is refused.
- **Long, rare stalls are no better than before,** and their p99 is worse. Such a machine is awake when it asks, and often frozen again when its round comes.
- The design without memory looks best, but by reasoning makes a 40 ms body or a distant office lose several attempts each time. Once it honours those, its wasted turns fill the plan's time.

## On real processes

`./keelson bench --workload peak-b --workstations 48 --plan-share 0.5 --processes 8 --starve-process --round-trip-ms 3 --jitter --nodes 5`, with small objects, three times alternately on a 32-core virtual machine.
One process runs for a tenth of the time during two thirds of the run. Every answer was right.

| the others' changes | before | after |
|---|---|---|
| p50/p99 | 93/582, 47/412, 57/309 | 36/260, 34/165, 35/340 |
| All changes a second | 46, 48, 47 | 46, 45, 45 |
| Serial: p50/p99 | 1,376/3,113, 782/1,507, 367/1,401 | 336/1,335, 426/1,262, 414/1,188 |
| Serial: the mean, without the queue | 39.6, 36.1, 34.9 | 34.7, 34.9, 35.0 |

**Serial writers beside a starved machine keep their rate, but with waits of a second.** A quarter of the time is more than they can spare.

On six separate servers both builds ran at once, with workstation machines that lost 0.3 to 1.1 cores. In the one slot of four with a backlog the plan took 942/5,407 before and 183/3,228 after.
The other slots had 40/103, 44/307 and 38/123 before, and 38/100, 41/144 and 35/117 after.

## Fewer heartbeats

A client sent a heartbeat at any tick that found it with a reservation, though most last 30 ms and their lease is a second. It now waits until one is two ticks old.
With 1,300 simulated updates a second from 100 workstations, heartbeats fell from 90 a second to 35 at a round trip of 3 ms, and from 165 to 68 at 6 ms.

## What failed

- **[Hedged turns](hedged-turns.diff):** the next writer starts when a turn is overdue, and the first commit wins. With stalls on all machines, the simulated plan carried 93 changes a second for 75.
  On separate machines it **lost in four slots of four:** 54, 80, 72 and 64, against 62, 85, 82 and 68.
- **Judging by one long turn.** A healthy writer then queued behind the starved ones for up to 6 s.
- **Putting late retries behind first attempts.** It halved the median beside starved machines, and more than doubled the p99 of a healthy plan near its bound.
- **Holding back new readers from a writer's grant on.** A serial change gained 2 ms of 24, and each of eight readers lost 1 to 2.
