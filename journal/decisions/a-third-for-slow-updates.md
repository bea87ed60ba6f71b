# A third of the time for slow updates

This replaces the rounds of [graces and slow rounds](graces-and-slow-rounds.md).

## The problem

With 3,000 distant workstations [on separate machines](../measurements/sites-on-separate-machines.md), the deck plan got 6 to 8 of its 50 changes a second. With 25 on one machine nothing showed.

[The trial program](simulated-walks.diff) showed it once its engineers only updated, at the real rate each, and most were moved away. With 280 of them, half at 80 ms and half at 240, a change of the plan took 3,014/9,152 ms.
Times are p50/p99 in ms. **Figures are single simulated runs of 10 to 15 s, unless they say otherwise.** The causes, from reading the queue and timing each hold:

- A slow request escaped its round after 2 s. Among hundreds some always had, so the pauses vanished.
- One that waited behind a deferred commit was granted just as the round ended, in the pause.
- Escaped requests stood in the common order, so a near writer waited behind whole queues of them.
- A rerun's limit was eight times its last length, and a round lasts as long as its slowest member.
- A quarter of the reruns fetched while they held. Half of those wanted a value that the gateway sent unasked a few ms later.

## The rule

A slow request waits outside the order, where it holds up no quick one. It goes freely if no quick request wants its objects, and they have not lately held up three.
Otherwise only a round admits it. A pause of twice the round's length follows, and nobody is exempt. The oldest enter first, and pass the commits that wait anyway, so members begin and end together.

Both escapes went, and so did a reader's right to stop the plan's writers. Contested objects came, and the quick readers' adaptive limit stayed. **So there are not fewer mechanisms.**

## What each step gained

140 distant engineers, half at 80 ms and half at 240, offer about 370 updates a second. That is the rate of 80,000 transactions on 6,000 workstations, and more than they can get.

| | plan | distant updates a second |
|---|---|---|
| Before, with twice as many (the rate is halved here) | 3,014/9,152 | 259 |
| The rule. A request that was passed eight times stops all that clash with it | 32/638 | 211 |
| with 64 passes in place of eight | 60/613 | 264 |
| Nobody gives way to one that itself gives way, and a limit of 2.2 lengths | 60/831 | 309 |
| 1.25 lengths for the plan's readers | 31/829 | 313 |
| and for all, a member's time ends when its commit comes, and contested objects are remembered for 4 s (kept) | 26/406 | 326 |

At half that load the plan went from 463/2,488 to 25/516, with about 180 distant updates a second both times. With all at 80 ms the full load is carried.
In `swarm` with 20 engineers at 80 ms, the busy area's near writers went from 954/8,165 to 85/1,190, and the distant engineers' updates from 47 a second to 43.

| smaller steps | gain |
|---|---|
| A site node waits for values that were announced | Reruns that first fetched went from 7 a second to 0.1. Grants to direct clients wait likewise, which was not measured alone |
| A distant reader of the plan reserves all that it read | 4,449 ms at the median, from 6,102. With the plan alone, over half lost their round |
| Reserving after one, two or three losses | Medians of 1,039, 1,348 and 1,320 at 240 ms, and 367 and 294 at 80. It is two |
| A distant client runs at least eight updates, not two | A p99 of 1,876 at 80 ms, from 7,300. A shorter limit after a first delay came with it |
| Reading ahead at the site node | Under half of a walk's 32 pages wait, where all did |

## Failures and wrong guesses

- **Rounds for every slow request** were simpler. They carried a tenth less, and reservations waited nearly three times as long.
- **Strict order among slow requests** formed chains, which took three quarters of all waiting.
- **Remembering a wait for six lengths of its holder** was too short by calculation, once an 80 ms holder shared a round with 240 ms ones.
- **Three chances at a tight limit** cost five attempts when a link suddenly became ten times slower. A torture run timed out beside such a fault. An attempt of four lengths now ends them.
- **"Asks more of its link than that can carry" was not reproduced.** We blamed answers that wait for a lagging site node, but a script passed without that fix.
  A commit with a reservation now passes the send window, so one that has spent its time waiting for rounds is not held there. The next trial at 80 ms had no such failure.
- "The site node is gone" has a likely cause: gateways moved site nodes as if they were idle workstations, which ended all their sessions. They no longer do.
- `swarm` without distance gained nothing. Its busy writers' p99 went from 544 to 1,252 on one seed, and from 5,077 to 4,698 on another.

## A quarter of the workstations far away

All have a site node, and 24 to 32 workstations at 13 transactions a second. So a distant update's p99 is the worst of a few dozen. `peak-a` ran as real processes on overloaded cores. The plan got 48 or 49 changes a second.

| | plan | far read | far update without the plan | with it |
|---|---|---|---|---|
| `peak-a`, 80 ms | 13/96 | 88/120 | 100/397 | 207/383 |
| 240 ms | 16/272 | 253/287 | 264/831 | 508/815 |
| `drift`, 80 ms | 20/134 | 94/202 | 108/567 | 207/774 |
| 240 ms | 22/286 | 256/748 | 510/1,294 | 638/1,392 |
| `swarm`, 80 ms | 20/120 | 95/274 | 119/486 | 280/630 |
| 240 ms | 21/358 | 257/771 | 522/1,508 | 821/1,586 |

| target | result |
|---|---|
| The plan keeps its rate, with a p99 within two long round trips | Met here. With 3,000 on separate machines it keeps its rate, but **its p99 is up to ten** |
| The head office keeps its limits | **Missed** by updates that write what a distant one has reserved. They wait a long round trip or two |
| A distant read in two round trips at p99 | Met in `peak-a`. **Three** elsewhere, from pages in sequence that no colleague has |
| A distant update in one, and two at p99 | **Missed.** At 240 ms about half lose once. After two losses come a reservation and the commit, which makes four |
| Eight with the plan | Met but for one of ten in `drift`. **Missed** behind a backlog |

## What is left

- **The busiest tenth cannot keep up at 240 ms.** By calculation 85% of one engineer's successive updates conflict, so about four a second can commit. They are offered 4.4 at 40,000 and 8.9 at 80,000.
  Their backlog fills the benchmark's 52 lanes, so their reads are late too. That last part is the benchmark's. The rest needs updates that build on their own client's unacknowledged commits.
- **A round lasts as long as its slowest member asks.** Lagging site nodes probably made the long rounds on separate machines. [A cap](capped-site-holds.diff) is written, and has not been run.
- The pause is at most 2 s, so rounds of over a second take more than a third. A longer pause would stall every distant office after one long update.
- A tenth of the reruns meet a page that is new to them, and lose their round.
- The sequencer cannot tell that a commit without a reservation is distant, and counts it as quick.
