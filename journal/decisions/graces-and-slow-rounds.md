# Graces, and rounds for slow updates

This continues [deferred-numbers.md](deferred-numbers.md), and builds the option called "shown to every update" there. Graces have since been [deleted](busy-pages.md#graces-went).

## The problem

An update that read the deck plan waited for a round of reservations, so its p99 was nearly twice the others'. A quarter of the workstations at 240 ms held the plan almost all the time.

## Options

| option | outcome |
|---|---|
| Pooled rounds for all readers | Lost. [pooled-rounds.diff](pooled-rounds.diff) restores them, on the commit that replaced them |
| A grace for every hot object that is read | With 80 readers a second the plan took 29/40 ms, where reservations gave 13/28, and the readers' p99 only fell from 37 to 31 |
| **A grace while readers overlap, and reservations otherwise** | Chosen |
| Holding a reader at its gateway until the change is numbered | Keeps every view in the final order, but the wait is a round again. Not built |

## In the simulation

A throw-away variant of `SixServers`: real nodes and clients, 600 workstations, a fifth of the updates reading the plan, and no CPU cost unless stated. Single runs of 3 to 20 s. Cells are p50/p99 in ms, with pools and then now.
All but the last row were taken before the fixes for backlogs below, and their second figures include a change of placement that gave other updates about 1 ms.

| round trip, updates a second | plan | update that reads it | one that does not, now | far update that reads it |
|---|---|---|---|---|
| 0, 2,000 | 5/9, 8/11 | 6/12, 5/8 | 5/7 | |
| 2 ms | 20/33, 27/41 | 20/44, 16/31 | 13/23 | |
| 4 ms | 39/86, 51/86 | 40/91, 28/62 | 23/44 | |
| 8 ms | 1,068/2,072, 1,054/2,284 | 84/213, 54/180 | 44/92 | |
| 2 ms, with eight hot counters | 20/36, 28/40 | 21/45, 16/35 | 14/23 | |
| 2 ms, 400 that all read it and compute for 20 ms | 34/51, 45/56 | 47/90, 36/70 | | |
| 2 ms, 400 | 14/28, 13/27 | 18/37, 17/34 | 12/20 | |
| and a quarter at 80 ms | 57/166, 16/101 | 18/107, 17/40 | 12/19 | 262/602, 334/693 |
| and a quarter at 240 ms | 165/432, 16/357 | 18/224, 17/114 | 12/19 | 788/2,049, 1,066/2,396 |
| and a far writer every 2 s | 186/498, 17/457 | 18/208, 17/36 | 12/19 | 769/2,043, 1,035/2,725 |
| six servers with their costs, 32,000 | 32/57, 41/57 | 33/90, 24/62 | 20/45 | |

- **The trade:** the readers' p99 falls by 30%, and the plan's median rises by a third. Readers outnumber changes by 8 to 160.
- **The target of 1.3 times is missed** beyond a round trip of 0: it is 1.35 at 2 ms and 1.4 at 4, from 1.75 and 1.95. Each attempt still asks its gateway first, which is one round trip in five.
- **At 8 ms the chain is full** in both designs. Its four hops and fsync take all of the 20 ms.
- A far update that does not read the plan went from two round trips at the median to one. Its p99 is still 3 to 4: a lost attempt, a fetch of what the gateway lacked, and another loss.
- Graces that suit 60, 80 and 97% of the readers gave the plan medians of 27, 28 and 29 ms, and the readers much the same p99. It is 90%.

## On real processes

Few runs finished: the rest were cut off by a time limit that was set too short. So **`peak-b`, `crowd`, `drift`, `storm` and `silent` have not been compared,** and the choice rests on the simulation.

| `swarm`, 120 workstations, a quarter at 80 ms, one run each | plan | near update that reads it | far read | far update with it, and without |
|---|---|---|---|---|
| pools | 7/293 | 5/122 | 163/897 | 253/987, 110/823 |
| now, before pulled pages | 4/116 | 5/13 | 163/856 | 399/1,090, 165/905 |

Transactions there wait for 0.8 fetches each, so few are warm.

## Failures and wrong guesses

- **Missed graces fed themselves.** A reader that had missed reserved the plan, which cut the next graces short, so more missed. At 25,000 offered the plan then took 606/3,234 ms, against 29/62 with pools.
  Queueing such readers with the writers gave 40/63. Rationing the cuts then took the misses in a backlog from a quarter to a tenth.
  Five seconds after a burst of 70,000 the plan still took 833/2,671 ms, where pools had 40/413. That was before the commit window.
- **In a backlog near clients look distant,** since even their heartbeats take 18 ms. Their gateway now overrules that for an update which is not much slower than most.
- **Misses lengthened the rounds** to two or three round trips. A distant body now runs once before it reserves, and the pause follows the round's real length.
- **The client took 250 ms of distance for a full link,** and sent one commit at a time. It also took the wait for new pages for computing, and so called such bodies long.
- **Late readers lose at their gateway,** so the sequencer never heard of them and gave no grace. It now also learns from reservations, and the log says whether an object has graces.
- The shortest of the last 32 calls is no measure of distance: a client that only commits has no quick call. One that looks distant now sends a heartbeat every 2 s.

## The checks

`DeferralModel` has gateways that show values at any lag, and refutes three more omissions. A discarded run may now see another serial order than the final one.
The simulation's oracle builds that order from the number that the gateway showed, and replays it. That happened 9 times in 300 seeds. The torture check proves that the view holds all that its commits read or overwrote.

## The collapse on separate machines

Six servers with loaded round trips of 5 to 11 ms carried 30,000 of 40,000 updates a second of `peak-b`, where 0.4.0 carried 37,000 or more. The plan fell to 23 changes a second, and 2,600 updates a second waited 2 s for reservations.

The cause was the fix above that queued twice-missed readers with the writers. Once the chain is full, that queue is seconds long. Each reader in it kept its neighbours' updates waiting, and each writer waited for the readers ahead.
Every earlier run had either even delays or a fifth of the plan's readers. `SixServers` can now have uneven delays and all of them (`LongRoundTripsTest`).

| 14,000 offered, 8 ms more between nodes, three stretches of 2 s | carried | update p99, ms | plan's changes a second |
|---|---|---|---|
| Missed readers queue with the writers | 8,500 to 14,500 | 3,700 to 5,600 | 21 to 24 |
| They pass the writers and take the newest deferred values, up to 256 of them a change where it was 16 | 13,100 to 14,600 | 520 to 2,750 | 27 to 36 |
| and readers also pass a queued writer that cannot defer, until it is next (three seeds; kept) | 12,800 to 14,300 | 410 to 630 | 35 to 40 |
| The same with almost no readers | | | 41 to 43 |

Pools were not tried again. **At such round trips the plan still misses its 50 changes a second,** with or without readers, since each writer waits for the last one's log write and then for its own round trip.

On separate machines this was not enough. On noisier hosts they carried 33,000 to 34,000 of 40,000, with the plan at 34 to 37 changes a second. The median wait for a write reservation fell from 2 s to about 25 ms.
But a change waited 145 to 175 ms for its number, and updates took 1.7 attempts or more. The likely cause, not tested: a reader of a shown value waits out that grace with its other reads unprotected, and loses to its neighbours meanwhile.

## An independent model review

- No wrong answer was found by reading `Tx.takeOffered`, `HotReaders`, `Successors` and `Reserver` against pulled pages, nested reads, saves, sums and a gateway's place in the feed. Watches never get shown values. A test of torn views now also kills the leader.
- **The torture check was both too lax and too strict.** It guessed from times which runs had been shown values. So it excused reads and offline views, and would have blamed a run whose shown commit was acknowledged before its body ended. Runs now record it.
- Both checks refuse planted torn views (`OtherOrderTest`, `CheckerTest`). A client that takes values which replace its earlier reads fails `DeckPlanTest`.
- **Random seeds seldom reach graces:** 7 commits rested on a gateway's values in 800 seeds, most of whose clients were distant. Scripted tests carry that path.
- Seeds with distant clients had stalled, and such clients were then limited to large caches and long timeouts. There were two causes. Connecting takes three round trips, so a shorter timeout rightly fails for ever, and the distance is now capped to fit.
  And with a tiny cache, naming the authors of index clashes took 25 to 36 s at 115 to 135 ms, in fetches of one past page after another. That is a known issue, and only those clients come near again for the final wait.
- A replaced disk had taken 3.4 s to count, and a script's limit was raised for it. For 3.3 s of that the node waited for history which it was not allowed to keep. That has been fixed, and the limit is back.

## What is left

- Pools went, but graces, successors and slow rounds came, so there are more mechanisms than before.
- With 500 far updates a second at 240 ms, many lose to one another and fetch within their rounds. The plan then took 107/824 ms. Grants and conflicts should wait for the values that the gateway lacks, and a distant rerun's limit of eight lengths is probably too long.
- A conflict could carry the shown values, and those could be differences.
- A far save that creates objects checks its shard first, unless it did in the last 2 s.
- The plan's messages get no priority.
- With distant readers at 240 ms, the plan's p99 is only just within two round trips. `DeckPlanTest` meets that, but two of eight other seeds gave 522 and 541 ms.
