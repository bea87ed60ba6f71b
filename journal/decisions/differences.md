# What a change costs

A zone that everybody caches made each change cost every holder a hash map entry and a whole value. Unless a table says otherwise, the figures are single runs on a shared
machine, so bytes and counts can be trusted and times cannot. [performance.md](../measurements/figures-before-0.5.0.md#changes) has the result.

    ./keelson bench --workload crowd --nodes 6 --workstations 200 --server-heap-mb 1536 --seconds 20 --warm-up-seconds 16

| each row adds to the one before | KB received a transaction | fetch waits |
|---|---|---|
| `29d122c` | 22.6 | 0.30 |
| Differences | 15.7 | 0.26 |
| A page that gets differences is tracked until they have cost as much as the page | 15.2 | 0.04 |
| References are judged apart after a miss and after a guess | 15.1 | 0.04 |
| A guess that is read more than 32 transactions later only gets its cost back | 9.6, and 10.6 in a later run | 0.12, 0.07 |

The limit for this traffic is about 9.4 KB: 4.2 for the home that slides, 0.6 for stray visits, 2.7 for parts that are replaced, 1.4 for differences and 0.4 for the deck plan.
A difference takes 57 bytes here and not 24, since the checks change about 20 bytes of each value, and the id, number, base and checksum take 20.

**Our wrong guess** was that changes were most of the bytes. Counting by kind showed 2.6 KB of changes in the second row, and 11.5 KB of guesses. Each guess that came true paid for three more,
and a sliding home makes all of them come true in the end, so the client fetched ever further ahead. We first blamed the neighbours of stray visits (the fourth row), and other kinds of guess just took their place.

## Who works out a difference

| option | why |
|---|---|
| The writer | Not built. It has the base, but the difference would have to travel through the staging and the log beside the value, for every write, held or not |
| Every replica, for every write | Not built. It is a store read for each write of `peak-b`, whose values are replaced whole |
| **The gateway, if holders times length pass 1 KB; a replica, when a gateway that has no copy asks** | Kept. `peak-b` sent 52 differences among 41,577 changes |

A step names its base by commit number and carries a CRC-32C of its result. Steps are joined by concatenation, which serves a holder that is several versions behind with no further comparing.
They stop being sent where they would be longer than the value. A large value whose steps are gone gets one difference from a replica's history.
A client drops a value that a difference does not fit, and fetches it whole. That would hide a server's bug, so the simulation also holds every difference in an answer against its history.

A gateway without a replica hears of a change a round trip before it has the difference. A plain invalidation in between would cost the holder its base, so it gets a difference with no steps,
keeps the old value, and gets the steps with the next answer. Having replicas push would close that gap, but they would have to know every gateway's holders.

## Lists for each holder, one shared list, or few holders

| design | result |
|---|---|
| Few holders: a busy page goes cold after 8 changes, and is checked when next read | The second row above: six times the waits of the third, and no fewer bytes. Guesses kept bringing the cold pages back |
| Each holder has an array of shared changes (`Backlogs` in `aa16e53`, with `SESSIONS_A_VISIT` at 0) | One node with 500 holders: 0.72 cores. `peak-a`: `Backlogs` has 11.7% of the samples, 3.1% to note changes and 4.0% to take them |
| **The same, and one list with a set of seats for changes that a sixteenth of the sessions hold** | 0.74 cores. `peak-a`: 10.6%, with 0.5% and 5.1% |

We expected the shared list to decide the matter. It is worth about one part in a hundred of `peak-a`, and nothing that we could measure on `crowd`: most of a holder's cost is its bytes. It is kept for the main job's sake, and could go.

## `peak-b`

Of the samples on six nodes, `Sessions.onDecision` went from 5.2% to 4.4%, taking changes from 2.3% to 1.8%, and `Values` from 4.5% to 3.4%. Shard reads fell by a third to a half, since a lone holder's value is no longer read
from another node unless that holder has had to ask for one there. In three alternating runs on a quiet machine, with 400 workstations, none of that showed: 1,423 to 1,587 transactions a core against 1,462 to 1,590.
The worst update took 54 to 133 ms against 28 to 57, and the p99 was 14 to 25 against 13 to 16. We have not found out why. The dearest line that is left is `ChangeLog.count`, which takes a cache miss to find that an object is not hot.

## A full network

`drift` on six nodes capped at 80 Mbit/s hedged 11,711 times for 9,500 shard reads. Every read took longer than the longest hedging delay of 100 ms, so all were sent two or three times.
The delay is now never less than three usual waits. In `peak-a` with small caches at twice the cap, hedges went from 638 a second to none.
While a client's own calls are late, only the kinds of guess of which three in four are read go on.

## Kinds of guess, switched off

`drift` with 80 workstations on three nodes. `29d122c` has 40.7 KB and 0.49 waits.

| off | KB | fetch waits |
|---|---|---|
| None | 24.5 | 0.57 |
| Popular pages | 24.3 | 0.64 |
| References in changes | 24.8 | 0.70 |

Both stay. The other kinds and the cache's rules were not tried in turn. The cold walk and OO7 take as long as before.

## Not done

- A large value is still staged, logged and stored whole, so a hot 1 MB plan costs each replica 50 MB a second.
- A node whose own traffic fills a link of under a gigabit can still be judged slow, and then sends its workstations away.
- Nothing is compressed. The benchmark's values are incompressible, and the client may need only the JDK, whose one compressor is Deflate. It was not measured on typed records.
