# The commit window

This replaces the limit on updates in [admission](admission.md). Reads are still admitted as described there.

## The problem

Admission saw only the lag of threads, so full network cards never set it off. It cost a request for each update, and clients repeated what it refused until their timeout.
In [the simulation](simulated-collapse.md) the waits were still growing 4 s after an overload had ended.

## The design

A gateway holds back answers once more commits are in flight than `floor + best recent rate × target time`. Clients are told their share of that.
After 2 s among many writers, a client refuses at once any update that would queue behind two others. Nothing else can shed an open loop's backlog, which lies in the application.
One client with many threads is only slowed, and a workstation that runs one or two updates at a time is never refused.

## Figures

Simulated, on top of [even load](even-load.md), with which 42,000 a second are carried. The third stretch of 2 s at 96,000, and the second at 30,000 after it:

| target time | carried | attempts | the cards, % busy | p50/p99 afterwards, ms |
|---|---|---|---|---|
| 10 ms | 36,098 | 1.14 | 62 to 75 | 24/73 |
| 16 ms | 41,735 | 1.21 | 72 to 83 | 24/72 |
| 22 ms | 43,695 | 1.33 | 78 to 87 | 23/69 |
| 30 ms, in a first draft with the first two faults below | 40,930 | 1.69 | 67 to 100 | 2,751/6,410 |

The target is now 24 ms, or 1.8 times a commit's least time. The deck plan kept its rate in all four.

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

## Left to do

- If all disks or links become four times slower at the peak, the window takes that for a queue for some seconds, and may refuse updates meanwhile.
- A backlog from a fault that takes over 2 s to clear is shed too.
- Nothing has run on separate machines.
