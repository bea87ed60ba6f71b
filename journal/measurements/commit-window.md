# The commit window

This replaces the limit on updates in [admission](../decisions/admission.md). Reads are still admitted as described there.

## The problem

Admission saw only the lag of threads, so full network cards never set it off. It cost a request for each update, and clients repeated what it refused until their timeout.
In [the simulation](simulated-collapse.md) the waits were still growing 4 s after an overload had ended.

## The design

A gateway holds back answers once more commits are in flight than `floor + best recent rate × target time`. Clients are told their share of that.
After 3 s (at first 2) among many writers, a client refuses at once any update that would queue behind two others. Nothing else can shed an open loop's backlog, which lies in the application.
One client with many threads is only slowed, and a workstation that runs one or two updates at a time is never refused.

## Figures

Simulated, on top of [even load](even-load.md), with which 42,000 a second are carried. The third stretch of 2 s at 96,000, and the second at 30,000 after it:

| target time | carried | attempts | the cards, % busy | p50/p99 afterwards, ms |
|---|---|---|---|---|
| 10 ms | 36,098 | 1.14 | 62 to 75 | 24/73 |
| 16 ms | 41,735 | 1.21 | 72 to 83 | 24/72 |
| 22 ms | 43,695 | 1.33 | 78 to 87 | 23/69 |
| 30 ms, in a first draft with the first two faults below | 40,930 | 1.69 | 67 to 100 | 2,751/6,410 |

The target became 24 ms, or 1.8 times a commit's least time. The deck plan kept its rate in all four.

`OverloadTest` offers three nodes three times what their threads carry. Updates, and the plan's changes, a second:

| | the gateways are full | the cores are full |
|---|---|---|
| by commits' time alone | 10,210, and 22 | 5,219, and 11 |
| also by the latest lag of threads | 10,222, and 26 | 6,651, and 45 |
| **by each sample's highest and mean lag** | 12,615, and 56 | 6,651, and 45 |

On real processes, with the command in [even load](even-load.md) and 18 s of warm-up: 10,400 a second, and 60,000 for 5 s. Three runs each. The last two rows also have the sequencer's agent, the peers' runners and steady deferral.

| | carried of 60,000 | refused, thousands | the plan's changes a second | limits hold again after |
|---|---|---|---|---|
| admission | 23,674, 24,810, 27,907 | 0 | 48 | not within 6 s, with waits still 3 to 4 s |
| the window, by time and lag | 27,537, 28,947, 27,880 | 52, 0, 0 | 46 to 49 | not within 6 s, with waits still 2 to 3 s |
| also by waiting writers, with a batch each step | 19,911, 21,118, 22,644 | 199, 187, 167 | 44 to 48 | 4, 2 and 2 s |
| with batches of 1 ms, and the last of the guesses below put right | 24,416, 22,033, 22,726 | 157, 146, 138 | 42 to 44 | 3 s, over 6, and 5 |

The servers' cores were as full in all four, so in the last two rows a commit in overload cost a quarter more CPU. Which change did that was not found.
In the last row few answers were held, so the window probably took its own queue for none. It now never does so while threads lag. That has not been measured.

## Wrong guesses

- **One sample with a low rate** was taken as proof that the delay was no queue, which doubled the window for good. It now takes three.
- **Refusing only if the window is smaller than the number of writers.** The two are about equal at Keelworks' size, so refusals came and went.
- **That overload makes commits slow.** With 800 real workstations, each ran so few updates at once that commits took 25 ms while waits grew to 7 s. The window refused nothing in two runs of three.
  It now also applies when two thirds of the writers are waiting and commits take twice their least time (`Occupancy`).
- **Comparing the rate with that of the last 2 s.** A window that holds back a cluster whose disks have become slower lowers that rate too, a little at a time. It is now compared with the best since the window applied.

## It throttled a healthy cluster

On six separate servers that could carry 47,000 a second, the window refused 10,371 updates in 15 s at 40,000. An independent model review showed the same in the simulation, with uneven delays and one node that loses a quarter of its time (`addLag(4000)` and `stealTime`).
Lag alone, or slow commits alone, set the window off, and it then made the backlog that it refused. And the least of 300 uneven samples is far below a commit's usual time.

Now one thing sets it off: most writers have backlogs (`Occupancy`). Its target is twice the median time. Lag only takes away the 24 ms that it allows for batching.
Seed 1, carried a second, in stretches of 2 s that follow one another:

| | of 28,000 | of 34,000 | of 38,000 | of 84,000, with even delays |
|---|---|---|---|---|
| before | 23,098 | 26,790 and 27,100, with refusals | 29,555 and 33,060 | 45,827 |
| no window | 27,590 | 32,855 and 33,005 | 34,865 and 33,150 | not run |
| by backlogs, and twice the least time | the same | 32,855 and 31,975 | 31,198 and 29,695 | 43,527 |
| that, and each client may always run two | the same | 32,855 and 32,458 | 30,365 and 26,975 | 42,560 |
| by backlogs, and twice the lower quartile | the same | as with no window | 34,093 and 33,505 | not run |
| **by backlogs, and twice the median** | the same | as with no window | 34,778 and 35,500 | 44,217 |

Refusals now wait for 3 s of unbroken backlogs, the time that a fail-over may take. The price is a larger backlog when an overload ends just then: on one seed of four, waits were not yet usual 1.5 s after.
`SixServersTest` now allows the 3 s of the aim. Six seeds carried 42,353 to 43,943 of 84,000.

Holding answers "in vain" was first judged by the rate alone. It then took a draining queue for a slower cluster, and the plan fell to 11 changes a second in `OverloadTest`. It now takes five samples, in which the threads' lag does not explain the time.
Disks that become 4 to 40 times slower no longer bring refusals in `CommitWindowTest`.

## A flood raised the usual time

In `OverloadTest` with full cores, a young gateway's median rose from 3.6 to 11.6 ms before any answer was held. While answers are held and threads queue, the lower quartile now stands in for it.
The times at which graces begin and end matter too. One seed each:

| graces, ms | usual time | `OverloadTest`: the plan's changes | `SixServersTest` in overload: the plan's p99, and refusals |
|---|---|---|---|
| 40/60 | median | 19 | 1,059 ms, 0 |
| 60/90 | median | 26 | 176 ms, 20,443 |
| 80/120 | median | 26 | 327 ms, 0 |
| 60/90 | always the quartile | 44 | 160 ms, 19,515 |
| **60/90** | **the quartile while threads queue** | 43 | 176 ms, 20,443 |

At 40/60, applying the window after 100 ms gave 29 changes, as did leaving out the samples with backlogs.
The overload in `SixServersTest` lasts 3.5 s and refusals wait for 3, so small changes decide whether it sees any.

## It refused what the cluster could carry

Six real servers still refused 2 to 3% just below their capacity. Reading and the simulation gave four causes.

| cause | now |
|---|---|
| Two thirds of the writers are waiting once an update takes 75 ms, backlog or not. Any client with three updates at once then refused | A client refuses only once every update for 2 s has begun beside two others (`Backlog`) |
| A fail-over's backlog can take longer than 3 s to clear | Gateways see in the feed how far the cluster has fallen behind its usual rate, and refuse nothing while that would be made up within 20 s (`Arrears`) |
| The window gave up only below seven tenths of the best rate. So it could hold a slower cluster just under its load. And when it did give up, it stayed open | It grows until it lets 5% more through than went through before, or 20% while there are arrears |
| Refusals relieved the writers, so the gateway stopped them, and waited 3 s again | An overload that is back within 3 s is refused after 300 ms |

With uneven delays and 36,000 offered, about the capacity, the simulation refused 3,568 updates in 8 s before, 994 with a first version of these, and 47 once [replicas answered the leader](rounds-of-the-log.md). The model has a fifth of the updates.
Of 84,000 it carried 44,200 to 45,200, and 46,700 to 48,700.

We tried growing the window for as long as the rate rose with it. One noisy sample ended each climb.

## Two loosened tests, restored

`SixServersTest` had come to allow 3 s for recovery, where it first allowed 1.5. Its overload left 68,000 updates waiting, which took 2 s to clear. They had gathered while refusals waited 3 s for a fail-over's backlog to pass.
But a fail-over leaves arrears, and mere load leaves none. So a gateway that holds answers now refuses after 2 s of backlogs and queues in which the cluster was never behind its usual rate. The test allows 1.5 s again.

Counting those 2 s from the first backlog was wrong: a few writers in a closed loop always have one, and `CommitWindowTest` saw refusals 1 s into a burst.

`CommitWindowTest` had come to wait 12 s for refusals after a pause, where it first waited 8. They already came after about 4 s before this change, so it waits 8 s again.

## A full card hid the backlogs

`SixServersTest` failed once [reservations' limits](../decisions/workstations-that-lag.md) had changed, on one seed of four. Four seeds had recovered before. Two gateways never applied their windows, and so refused nothing. Their own cards were full, and half of a commit's wait lay in those.
So only 35 to 85% of their writers were seen waiting, and never two thirds for 300 ms. `Occupancy` now adds those in the network, by the time of a read index, which passes the card twice too.
On the failing seed the backlog at the overload's end fell from 62,555 to 5,495.

The first guess was that the busiest gateway can never beat its earlier rate, so that its window grows for ever. Judging by the cluster's rate changed nothing, and was not kept.

## Left to do

- Each gateway judges alone. Near capacity, the slowest one's clients may be refused while others have room.
- A workstation whose updates come faster than it can run them, because commits are slow, is refused although the cluster has room.
- Writers that wait for reservations are not counted as waiting, so such a backlog is not shed.
- If the load creeps up over half a minute, the usual time rises with it, and the window is wider than it should be. That was not measured.
