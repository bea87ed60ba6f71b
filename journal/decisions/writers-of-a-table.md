# Keeping the writers of a table, and of a sum, apart

**The problem.** 3,000 writers of different keys [lost a tenth of their attempts](tables.md#numbers), and saves that added to a few sums queued for seconds.

A writer loses with a chance of about the rate, times its own length, over the number of places that writers go to. At 1,000 a second and 7 ms, 128 stripes chosen by a hash give over 5% by themselves.

| change | why | turned down |
|---|---|---|
| Consecutive tags go to 131 stripes in turn | Tags from a counter then never meet. Times and unrelated tags still meet by chance | More stripes, which every range must read |
| A commit validates only the leaves of a table | A leaf's range changes only when it is written. A split used to fail the writers of 48 other leaves | Not reading branches at all: the snapshot could move between a branch and its leaf. They are read, and dropped from the read set at the end |
| An attempt that has lost on a leaf halves it | A value with 100 members had three leaves. Each loss now makes the next less likely. Such a leaf is joined again only when it is empty | Small leaves everywhere, which would slow all scans |
| Keys share their prefixes, and leave out their own id | Each change stages, stores and sends a whole leaf | |
| An attempt that has lost on a sum, or finds it hot, gives it 64 parts | A quiet sum stays one object. Bounds on the parts keep the check for overflow exact | Parts from birth: 65 objects for each compartment. Adding at the servers, where every path takes a write for a whole value |

The first four were measured only together. `./keelson bench features TABLE --size 200000`, three nodes on 32 otherwise idle cores, one run. Each writer has a connection of its own and starts cold, and the item has 100 users at first.

| commits a second | 250 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| Attempts lost | 4.9% | 0.6% | 1.3% | 3.9% |
| Before, in the simulation | 9.8% | 3.9% | 8.7% | |

In the simulation with 200 writers it went from 1.2% to 0.5%.

## A crowd with one value

On six busy cores, the first round still lost 10.9% of its attempts, with a p99 of 1.4 s. Every loser halved its leaf, and so wrote the one branch above all of that value's leaves, on which the losers then met again.
In the simulation, with an item that has 100 users at first (`TableWritersTest`, one seed), the share of lost attempts was:

| a contested leaf is | 1,000 writers, 500 a second | 3,000, 500 a second | 3,000, 1,000 a second |
|---|---|---|---|
| Halved | 17.0% | 6.7% | 24.8% |
| Cut into threes, unless its parent is contested or the key is its last | 9.9% | 3.7% | 16.5% |
| The same into twos, or into single entries | 7.6%, 6.9% | | |
| Cut into single entries if it has six, and with 16 whatever its parent | 5.2% | | |
| **The same if it is hot or the update has lost twice, and otherwise halved** | 7.4% | 2.5% | **7.5%** |

The best row was turned down, since one loss by chance would make 48 leaves for good. The last figure misses the target: it is six seconds that begin with three leaves.
With the second row, that first round on six busy cores lost 2.2%, with a p99 of 80 ms.
With the last, on 32 quiet cores, 3,000 writers lost 2.2, 0.4, 1.1 and 3.6% at 250, 500, 1,000 and 2,000 a second. When all also added to one sum, they lost 10.8% at 500 and 21.6% at 1,000.

**Overload is another matter.** Those cores carry about 1,000 such commits a second. Offered 2,000, over half of the attempts are lost, and a trace shows on what: nine in ten on the last leaves of the 131 trees of tags, and one in ten on the item's.
With over a thousand writers in flight and 131 places, no split helps. Their reservations then form convoys, and 620 to 840 commits a second get through, where 345 did. No call timed out in those two runs.
A third, whose cores also ran several simulations on a machine with a load of 140, timed out in its first round: the sequencer had too much waiting.
The 64 parts of one sum do the same after a stall. Only adding at the servers would end that.
Fetching the table's leaves before reading the sum's part took the simulated losses from 8.7% to 7.2%. It derives all keys twice, and was not kept.

## Sums

A session must not see the parts. A sum clashes as one object, whose version is the newest of its root and its parts. To the offline picture, spreading looks like the split of a root.
An undo of a commit that changed only sums used to compare the value, so that it could not be made twice. With parts that says nothing, so the root now lists its last 32 such undos. That also allows the undo after later additions.

**A wrong guess: a random part for each attempt.** A retry then wrote another part than it had reserved. With 32 parts, 200 cold writers at 500 a second lost 38% of their attempts in the simulation. An update now keeps its choice.

## The workload `tool`

`./keelson bench --workload tool --workstations 150`, which offers 1,950 a second on a million objects, with three nodes on 8 of 32 virtual cores. Single runs of 12 to 15 s. The host took CPU away in most of them.

| state | warm-up | carried | a server core-second | read p50, p99 (ms) | update p50, p99 (ms) | the plan's changes |
|---|---|---|---|---|---|---|
| Before | 22 s | 1,395 | 842 | 688, 18,481 | 2,802, 19,792 | 9 |
| The changes above | 22 s | 1,758 | 1,014 | 60, 10,551 | 179, 10,748 | 24 |
| A clash is named after the save's reservation has ended, and an update keeps its part | 22 s | 1,621 | 884 | 232, 11,993 | 483, 14,090 | 20 |
| The same | 45 s | 638 | 692 | 14,615, 25,297 | 15,204, 26,214 | 1 |
| More heap for the generators, a retried save reserves nothing that only its edits read, and the queue's new rules for slow readers | 40 s | 1,931 | 1,105 | 5.5, 381 | 17, 717 | 48 |
| `drift --typed` just before that | 40 s | 1,984 | 1,555 | 3.5, 13 | 6.4, 21 | 50 |

Another run of the last state was stopped after 150 s with no result, on a host that withheld 900 core-seconds. So `tool` now carries its load at 1.4 times the CPU, and **still misses the limits**.

The sums were thought to be the cause, and were only one. A run that got worse with time led to the generator: 38 caches share one JVM, and once decoded records had filled them its collector never paused.
In a profile the collector took twice what the transactions did. An edit takes about 1.5 ms and a save 1.3 ms. A save that was held up then counted as long, reserved all that it had read, and held up the plan.
The last three changes were measured only together.

The remaining stalls [were traced later](the-tail-of-tool.md).
