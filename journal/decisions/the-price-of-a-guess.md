# The price of a guess

**This holds,** after [a dispute](#on-separate-servers). A guess is judged by its bytes against the wait that it saves, and in finer classes. `swarm` receives a fifth less. `drift` waits a tenth less, and pays for that with as many bytes. The goals of 1.6 and 2.2 requests are missed, and [cannot pay](../measurements/where-the-bytes-go.md) in `drift`.

Figures are from [the census](../measurements/where-the-bytes-go.md#method), for each transaction, and one run each. *Cost* is 17 KB for each wait, plus the bytes.

## The problem

A wait was worth three pages of any size. The network of separate servers says 0.7 of `drift`'s pages, and several of small ones. And one account covered all guesses of a kind, so good ones paid for bad ones: the sixth page of a run was sent on the credit of the first.

## What was built

| change | code |
|---|---|
| Nearby a wait is worth 28 KB. A page costs what pages have lately weighed on the wire, and 9 KB for its room and changes | `Distance`, `Source` |
| Each of a run's first five pages has its own account | `Runs` |
| A gateway announces a page after 3 to 8 misses, and says how fast they came. Each doubling of that pace has its own account, so a busy workstation takes more. Busy pages are not announced | `Trends`, `PopularPages` |
| A guess earns nothing if it went stale unread, or is read more than 8 transactions later. Popular pages, long runs and single objects may be read at any time | `Source`, `ReadAhead` |
| Single objects are still guessed while answers queue | `Source` |

| | requests | waits | KB | cost | a read's mean, ms |
|---|---|---|---|---|---|
| `drift` with a cache that never overflows, at 80 to 120 s † | 2.08 → 1.99 | 1.74 → 1.53 | 21.6 → 24.8 | 51 → 51 | 6.9 → 6.3 |
| `swarm` on three nodes ‡ | 3.45 → 3.20 | 2.65 → 2.61 | 39.2 → 32.3 | 84 → 77 | 12.9 → 12.6 |
| `drift` with objects of 80 bytes | 2.13 → 2.08 | 1.76 → 1.50 | 5.9 → 8.2 | 36 → 34 | 6.9 → 6.1 |
| `drift` with a skew of 0.5 | 2.70 → 2.60 | 2.19 → 2.00 | 39.1 → 43.7 | 76 → **78** | 8.1 → 7.5 |
| `swarm` with runs of up to 12 | 3.13 → 2.96 | 2.21 → **2.33** | 49.9 → 35.3 | 87 → 75 | 8.1 → **8.7** |
| `swarm` with runs of up to 2, and a skew of 0.4 | 3.74 → 3.36 | 2.91 → 2.76 | 37.4 → 34.5 | 87 → 81 | 10.1 → 9.9 |

These compare `27213603` with all of this page and [the new eviction](pages-whose-time-is-over.md), on one node and in the first minute unless a row says otherwise. † is an earlier build that guessed a little less, and ‡ valued a wait at 32 KB. `tool` and `aged` were level in earlier builds.
On real processes, a walk from 30 ms away took as many waits as before. **OO7 with a cache of a fifth receives up to a fifth more,** in about as many waits. It was 45% more before a page's price included its room.

**A slow spell used to switch off `aged`'s guesses.** Half of them are read, and a queueing client asked for three quarters, so each part became a request. When 30 ms were added to the round trip, no transaction ended in the next 5 s. Now they take 2.4 s.

## The trade is flat

| a wait is worth | `drift` at 70 to 110 s: waits | KB | cost | `swarm`: waits | KB | cost |
|---|---|---|---|---|---|---|
| Three pages, with the old classes | 1.99 | 27.7 | 61.5 | 2.65 | 39.2 | 84.3 |
| 24 KB | 1.84 | 31.5 | 62.8 | 2.77 | 29.3 | 76.4 |
| 32 KB | 1.76 | 33.7 | 63.6 | 2.61 | 32.3 | 76.7 |

So in `drift` the new guesses cost the network 2 or 3% more, and shorten the mean read by 7 to 9%. We took that, since the mean makes the backlog, and since a client whose answers queue keeps only the guesses that nearly all come true.

## A pulled page is an ordinary miss

A read that met a pulled page asked for its read index there, and so needed a third request after its body. Now it fetches the page, and asks for the read index at its end. It runs again if the page changes meanwhile.
By itself that took `swarm` from 3.28 requests to 3.04, from 2.50 waits to 2.40, and its mean read from 12.3 ms to 11.9. Runs of a body rose from 1.06 to 1.08. One of the two ways to pull is deleted.

## What was not kept

| option | result |
|---|---|
| Announcing every page early, with a wait still worth three pages and rewards however late | `drift` went from 2.13 waits to 1.96, and from 26 KB to 46. The extra pages also pushed the catalogue out |
| Separate accounts for guesses that the reader has passed by before they are sent ([the diff](the-price-of-a-guess-leftovers.diff)) | 1% of `swarm`'s cost and nothing in `drift`, for 45 lines |
| Separate, cheaper accounts for guessed pulls | For all sources, guessed pulls rose by half or more and three quarters were unread. For runs alone, nothing changed |
| A debt of 8 guesses instead of 16, and rewards however late | References to neighbours, of which a sixth come true, then earned enough in bursts to spend 5 KB. `swarm`'s cost was 86 |
| Beginning the read index when a miss arrives ([the diff](the-price-of-a-guess-early-read-index.diff)) | About 0.2 ms of a read's 11, beside other changes, for nearly twice the rounds. At the peak a round is always under way |
| Holding a guess's answer for 100 ms instead of 15, for company | 2% fewer packets to workstations on a slow network, and none otherwise |

Not built, with what each could gain by the counts:

- **A gateway that adds overflow pages to its answer:** 0.2 waits in `swarm`, 0.06 in `drift`, and a quarter of `aged`'s. It must search values, check rights for pages that nobody named, and order them against a `Forget`. This is the best lead that is left.
- **Compressing reads between nodes:** 4.5 KB in `swarm`, at both ends. That saves the network about as many microseconds as it costs the core.
- **A refresh at the deck plan, and the read index last:** by estimate 5% of a read's mean, for 4% more packets.
- **Pages allocated ahead:** 1.1 to 1.5 ms of an update's mean, and no packets.
- **One message for a request and its guesses** would lower the count of requests by 0.5 to 0.7, and send the same packets.

## On separate servers

`drift` at 40,000 a second on six separate servers, whose network was the limit. Each cell has two slots in a row, of one run. The new build also had all other changes of 0.7.0, so **the guesses are not proven to be the cause.** `27213603` had received 27 and 37 KB without them, on other machines. Nothing shows them to be better there, either.

| | carried | requests | fetch waits | KB | read, p50 in ms |
|---|---|---|---|---|---|
| 0.6.0 | 39,000, 39,500 | 2.40, 2.75 | 0.85, 1.08 | 23, 29 | 35, 45 |
| With the priced guesses | 37,500, 36,900 | 2.54, 2.95 | 0.64, 0.87 | 27, 37 | 57, 60 |
| 0.6.0, on a ship that an earlier run has aged | 39,800, 34,600 | 2.69, 3.18 | 1.09, 1.36 | 23, 32 | 44, 60 |
| With the priced guesses and without the leader's moves, on such a ship | 39,400, 35,300 | 2.82, 3.28 | | 26, 39 | 57, 64 |

The waits fell as the simulation said, and the bytes rose as much or more. Accepting an equal cost for a shorter wait was probably a mistake, since on a full network the wait is the queue.
We had counted on a queueing client to stop guessing, and had not tried that with a full gateway. We had also counted guesses as free of packets, though one leaves in its own packet once the read index takes over 15 ms.
An early back-off, on a still older ship, did not help. What did well in `swarm` came from the accounts for runs and the shorter time to earn, and could be tried alone, without the further popular pages.

Commit `d0e4e14b` took the priced guesses out for that reason. They came back only because the build without them failed [a seed of the simulation](../bugs/a-leaver-had-the-only-copy.md), for a cause that is not theirs.

**Both builds [then ran on separate servers](../measurements/the-release-on-separate-machines.md#are-the-priced-guesses-to-blame).** The guesses do cause most of the extra bytes: 32 KB against 28. But they save 10 to 30% of the waits, cost the network no measurable time, and the build without them was no quicker. So they stay, and calling them a mistake was itself a wrong guess.
