# Where the bytes and the waits go

On separate servers the network fills first, and [a request costs it as much as 17 or 18 KB](where-the-time-goes.md#the-limit). So this page prices a transaction as **17 KB for each wait, plus its bytes.**

- **`drift` is within a fifth of what any cache of pages could do, until its cache overflows.** After that, pages that it has evicted cost it a fifth more. That was the largest part, and [is mostly gone](../decisions/pages-whose-time-is-over.md) in runs of five minutes.
- **`swarm` wasted a third of its bytes on guesses.** [Pricing them](../decisions/the-price-of-a-guess.md) saved bytes there, but showed no gain in `drift` on separate servers.
- **1.6 requests in `drift` would cost more than it saves.** Neither that goal, nor 2.2 in `swarm`, nor 1.5 times the work for each core is met.

## Method

[A trial program](census.diff), for `27213603`, runs the benchmark's own loader, walks and checks on the simulation's nodes, with the benchmark's uneven round trip of 3 ms. Nothing costs CPU, and each figure is one seed. No run had a wrong answer.
It classes every page that is sent by why, and by whether the workstation visited it afterwards. Guesses that are read after the 15 s count as unread. *Waits* are a transaction's waits for an answer, which is about its packets each way.

    bash census/run.sh "-Dn=60 -Dwarm=30" --workload drift --workstations 60 --objects 640000

A small ship misleads. In that one, the page two after a page under review comes under review 45 s later, which a rule for runs found and exploited. Later runs had 1,100,000 objects.
And a gateway here has 10 to 60 sessions, where a real one has 250 and sees popular pages sooner.

## `drift` at `27213603`, on six nodes

| for each transaction | waits | KB | least |
|---|---|---|---|
| The last request, and commits | 1.00 | | 1.00 |
| The deck plan, and reruns | 0.23 | 0.4 | Promise 4 needs them |
| Pages that have come under review | 0.50 | 14.5 | 0.53 pages are read, which is 13.5 KB |
| Pages that a home slides over, and strays | 0.14 | 4.1 | 3.8 KB, and no wait |
| Overflow pages | 0.10 | 0.2 | |
| Pulled pages, and the request that followed | 0.12 | 0.1 | 0.05 |
| Pushed changes | | 4.2 | 3 KB, by estimate |
| The catalogue again, 30 to 45 s after the caches were filled | 0.06 | 1.6 | 0 |
| All | 2.16 | 25.7 | 15.7 KB are needed |
| The catalogue again, after 150 s | 0.31 | 8.2 | 0 |

A visit reads a random half of a page, so 1.3 times the needed bytes is the least without hints. A second wait to learn which half would cost 17 KB, and save at most 13.
With every miss foreseen and nothing wasted, a transaction would cost 1.3 × 17 + 22 = 44. It cost 62 in the first minute, and about 73 later.

**Misses cannot be foreseen for free.** By calculation, an ordinary workstation reads 68% of the pages under review in their 30 s, and a busy one 97%. A page and its changes are 32 KB, so a guess pays only above about 65%.
That holds for the 150 most popular of the 300. Guessing all of them would save 0.45 waits and add 7 KB, which is no gain.
The guesses are requests too, though they share packets. So about 2.0 requests in 1.6 packets is the best trade, and the cost stays near 52.

Between nodes, reads of shards were 2.9 KB a transaction. A read's mean of 14.2 ms was 8.7 for its read index, 3.8 for data, 1.0 for a refresh and 0.6 for its body.

## `swarm`, with 100 further updates a second in the busy area

| for each transaction | pages | KB | read afterwards |
|---|---|---|---|
| Misses | 0.63 | 8.6 | all |
| Guesses that went with a miss | 0.60 | 8.2 | 63% |
| Guesses in calls of their own | 0.85 | 11.4 | 23% |
| Pulls | 0.25 | 1.3 | all |
| Guessed pulls | 1.23 | 4.8 | 37% |
| Pushed changes | | 5.2 | |
| All, in 2.73 waits | | 40.8 | 32.1 KB are needed, before compression |

A transaction makes 0.7 visits to pages that are new or pulled. One wait for each gives 1.96, and that needs six pages fetched for 3.5 read. Of the rest, 0.2 waits are for overflow pages, and 0.1 for old values in attempts that are already lost.
Between nodes went 10.4 KB, which is not compressed and loads two nodes' networks.

## The others

| | waits | KB, and needed | what is left |
|---|---|---|---|
| `crowd` | 1.38 | 9.1, 5.4 | Nothing large. The deck plan is 0.2 waits |
| `tool`, on three nodes | 2.67 | 36, 14 | `drift`'s, and 0.57 waits for index nodes. Changed nodes are 5.6 KB. An update waits three times for the nodes that it writes |
| `aged` | 40 | 520, 130 | One wait for each missed head, and one for its parts. Half of the bytes also cross between nodes |

## A node's CPU

One profile of one real node with TLS, in `drift` at 1,200 a second on busy shared cores. Sending was 25% of its samples, polling and receiving 17%, and the log 13%. Serving fetches was 12%, with their encoding, and other work on changes 4%.
So if the read path's own code cost nothing, a core would do a fifth more. Only fewer packets and bytes could give 1.5 times, and the bounds above allow a fifth.
