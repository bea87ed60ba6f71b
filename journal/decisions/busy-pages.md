# Busy pages, a plan that starved, and the end of graces

This continues [pulled pages](pulled-pages.md) and [graces](graces-and-slow-rounds.md).

## The problem

On six separate servers, with 40,000 transactions a second offered, `swarm` carried 22,000 and waited for seconds. The deck plan got 5 changes a second there, and 8 to 10 in `drift`, as it does with 0.4.0. No thread was full.

[A trial program](simulated-walks.diff) runs the benchmark's own walks and checks in the simulation, where nothing costs CPU. It has three nodes with one copy each, and uneven round trips of about 5 ms between them.
Twelve to twenty engineers are measured, and 50 or 200 further clients make the 900 updates a second that 3,000 would make in the busy area. It showed both faults, so both are waits and not work.

**Every figure below is simulated, unless it says otherwise.** Each is one stretch of 3 to 15 s, and rows often followed one another in one run. Times are p50/p99 in ms.

## What fills in `swarm`

The busiest page has 40 writers a second. Each has read all of it, so they go one after another. Each took two durable rounds and then a fetch from another node, or about 30 ms by calculation. That is more than the page has.

| | updates that write the busy area | that only read it |
|---|---|---|
| Before (50 further clients, which queue more than 200) | 1,747/6,715, and 156 of 200 a second | 1,582/6,362 |
| Chance makes fewer objects hot, and busy pages are pulled at once | 74/2,040 | 39/1,772 |
| and the writes to a page with 15 commits a second ride in the log | 58/470 | 35/376 |
| and other busy pages' writes are sent ahead to all nodes (kept) | 50/270, 51/309 | 33/161, 34/180 |
| All in the log, with four times its budget, and nothing sent ahead | 48/263 | 37/170 |
| Reserving the whole footprint after two losses | 67/693 | 38/635 |
| and deferring those writers | 61/906 | 38/697 |
| and after one loss | 84/924 | 40/664 |
| Reserving nothing until the eighth loss, with the larger budget | 47/226 | 36/181 |

- **A wrong guess: that reserving sooner would help.** [Whole footprints](whole-footprints.diff) overlap, and form convoys. The last row deserves a trial on real machines.
- The log alone would be one mechanism fewer. But it keeps such writes until a checkpoint, which would be up to 66 MB in the ledger.
- **The limit of 50 ms cannot be held at these round trips.** One durable round and one trip to the client take 15 ms, so the busiest page is 60% full, and its writers are 2% of all updates.

| what engineers are sent | changes a transaction | KB | waits | read |
|---|---|---|---|---|
| Everything pushed | 164 | 49 | 2.07 | 14/91 |
| Pulled once the changes have cost enough, as before | 122 | 48 | 1.58 | 15/72 |
| Pulled when the transaction ends, if the gateway calls the page busy (kept) | 51 to 68 | 45 to 49 | 1.56 to 1.69 | 15/73 |

The end of tracking rides on the next request, and the gateway then drops what has gathered, so it costs no packet. Letting a confirmed read move on, and guessing at a doomed attempt's snapshot, gained nothing and went again.

## Why the plan starved

A few slow workstations were enough. In the real runs of `drift` about one transaction in 25 starved, which is one worker process of the 24. Why that one was slow is not known.

| cause | now |
|---|---|
| A reader that waited behind a slow holder was soon overdue, and stopped the writers | Only being kept out three times does that |
| Only distance or computing made a holder slow, so others came back to back | So does taking three times as long as most |
| Bodies fetched while they held the plan | A client whose bodies often fetch reserves after the body, and runs it again |
| A late commit was parked behind all writers, where it stopped the chain only to lose. If all were late, none committed | It goes first or reserves again, and a parked commit that has lost leaves the queue |
| A writer's limit was eight times its last waits for a number, which could be seconds | Those waits do not count. A writer that was late goes in rounds |
| A deferred commit looked like a full link, so its client held back its next change | Such commits pass the window |

With one workstation in twenty behind a link that stalls for 400 ms or more, the first three and the adaptive limit below took the plan from 22 changes a second to 36. The last three came from reading the code and the counters, and were not measured.
Writers with 64 changes in flight still lose their rate behind a holder that takes over 1.3 s.

## Graces went

| separate machines, one slot each | with graces | without |
|---|---|---|
| `peak-b` at 40,000: carried, and the plan's changes a second | 32,700, 28 | 30,400, 39, on a network twice as slow |
| `crowd`: read, and the plan | 31/1,606, 34 | 17/1,417, 53 |
| `drift`: the plan | 10 | 8 |

They did not win, so [they are deleted](graces.diff), and a discarded run again sees only states of the final order. They were not compared on one machine.
Pools did not come back, but their adaptive time limit did. Readers' reservations travel with the staged writes, which took the simulated leader's card from 92 to 89% in one overload.

In that overload a change of the plan took 19.5 of its 20 ms, and its p99 was 276, 323 and 568 ms on three seeds, against the 500 of `SixServersTest`. So the commit window now allows 18 ms for batching while it holds answers, and not 24. That gave 352 ms on the test's seed, the only one tried, so the margin is unknown.
Shortening the whole target by a quarter gave 489 ms, and starved the gateway with the fullest card.
Not hurrying the log for readers' grants made no difference.

## One round trip on old copies

A read that meets a pulled page moves its snapshot back to where that copy's range ends, if all that it has read was current there too. Its commit then names the pulled pages.
A further miss would have to fetch old versions, so only a client whose reads seldom fetch does this. In `swarm` over half of them fetch, so there it stays at two round trips.

## The targets

| target | result |
|---|---|
| `swarm`, `crowd` and `drift` within the limits at 40,000 on six servers | **Missed.** The fixes above have not run on separate machines. Reads are at 30 to 75 ms at p99 in the simulation, from misses in sequence, and `swarm`'s updates as above. Typed runs and twelve servers were not tried |
| 1.5 times the needed bytes | `swarm` 1.2 to 1.5. **Missed** in `drift`, 1.51 to 1.62 from 1.56, and in `crowd`, 1.68 from 1.66. Coding ids by their distance cut `drift`'s changes by 8%. But three quarters of its bytes, and over half of `crowd`'s, are whole pages, of which a visit reads half |
| A change that nobody reads costs nothing | Met for busy pages. **Not with a cache file,** which promises to keep all that it holds current |
| One round trip for a warm read of stale copies | Met, on the condition above |
| Updates that read the plan within 1.3 times the others | **Missed.** Medians are 1.4 to 1.6 times in `drift`, since a reservation is one more trip to the leader |
| The plan's 50 changes a second at 8 ms | **Missed narrowly.** Two round trips and an fsync take about all of the 20 ms |
| 500 full caches, with no pause over 20 ms | All are tracked. Checks now start two a step, also those answered from memory. The pauses were not measured again |
| Two thirds start on day-old files | Their checks no longer queue with others' fetches. Not measured again: it was 28 ms at p99 for the rest |
| The three cliffs | [Met before](three-cliffs.md) |
| `storm`, `spiral`, `silent` and `aged` no worse | Not compared |
| Fewer mechanisms than 0.4.0 | **Missed.** Pools, graces and successors went. Slow rounds, previews and the queue of checks came |

## An independent model review

It also covered [the warm read](../measurements/cpu-of-a-read.md), and found no stale commit and no mixed view.

| what | how | result |
|---|---|---|
| Previews | Racing writers, lost messages and a crashing leader, in `BusyPagesTest` | Right. A preview is used only for a numbered decision with its key, and a key names one attempt's writes. Ignoring the key fails the new test, and passed the class's others |
| Going back to an old copy | A further miss, with the history gone and a node down, in `PulledPagesTest` | Two runs, and no wait. The library's own reads were gone through by hand: those that keep their snapshot's number need only a number at which all that they read was current |
| Long updates of 30 ms to 3 s that read the plan, after short ones | `DeckPlanTest` | Two attempts each |
| Graces | A diff against 0.4.0 | `DeferredCommits`, `DeferredValues`, the model and the torture run's `Serializability` are the same. The changelog still described graces |
| Dropped changes, shared pages, doomed and late commits, the view's lock, ticks on the timer's thread | Reading | Nothing found. A doomed commit is validated again. A releasing store and the next holder's compare-and-set order all accesses, and waiters poll, so none can miss a wake-up |

Seeds 1 to 250 passed. In them a read went back 121 times, a shared page was brought up 588 times, changes were dropped 725 times and 22 checks were paced. **Only 7 previews were used,** so the seeds say little about those.

Suspected from reading, and not run:

- `CacheChecks` is one queue. A transaction that checks 64 pages or more waits behind whole caches, and checks that wait for a dead shard may let as few as 32 a second through.
- A display whose save is undecided reads its witness before it is tied to its snapshot, so it can go back. We found no way for it to go back past its edits, since the save has just checked that page.
