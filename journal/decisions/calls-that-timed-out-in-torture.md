# Calls that timed out in the torture run

**The problem.** Several runs on shared cores failed with `CALLER_ERROR`, and overload was only a guess. An independent model review read what had been kept of seven.

Every error in their reports is of the one desk in four whose calls give up after 4 s. No run lost a commit, or had another violation.

| seed | fault | what the calls waited for |
|---|---|---|
| not kept | `full-disk` | Room. Their shard refused them as out of space, while one node was full for 4.8 s. Nothing stalled |
| 439743 | `add-node` | A leader. The killed one was replaced in 0.1 s. From 3.5 s later, three more took office in 3 s |
| 792820, 907773 | `slow-cpu`, on the leader | A gateway. Four of five calls ended while their client had no session. The whole cluster paused for only 1.5 and 1.0 s |
| 631683 | `pause-site` | The whole cluster, which committed nothing for 4 s. Their desk has no site node |
| 418255 | `isolate`, on the leader | Not known. It was one call, and its client's other updates paused for under 2 s |
| 564151 | `add-node` | Probably a hot object, as below. Their client's other updates never paused for a second, so it was no stall of the whole. They ended with a session open at the new leader, elected 4 s before they began. No election followed. The killed leader's JVM was starting, and listened 11.5 s after the kill |

Only the two of `add-node` had all their nodes' logs, and none its clients' records. Keep the whole folder.

## Starving it on purpose

Seed 564151 ran twice with only `add-node` and `slow-cpu`, while the kernel's figures for each thread were read every second.

| cores | result |
|---|---|
| Four, shared with tests | 10 faults, no error, and a longest pause of 1.2 s |
| One | 16 such errors. The first came before any fault, and the leader changed five times in 7 s. Each node's loop ran for 30 to 100 ms a second, and waited 600 to 1,000 ms for the core |

So lack of CPU alone gives these errors, and repeated elections with them. That does not show that it was the only cause in the runs above. Nothing was changed, in the product or the test.

## Calls that wait while others go on

On two cores, with only `add-node`, that seed gave four errors like its first four, and the clients' records were kept. The leader was killed, and replaced in 0.2 s.
All four calls read and wrote the same object, by its traffic a hot one. Of all four desks' 34 calls that took over 3.3 s around then, 31 touched that or one other. They took up to 8.7 s, and ran their bodies only one to four times.
So they waited, and did not lose again and again. The patient desks suffered as much, and only their longer timeout hid it. The records do not show whether a reservation, a lock or a claim held them.

## Further runs

These ran on five shared cores, at a load of 60 to 150 on the machine's 32. A node's JVM took about 10 s to start. None lost a commit, and the only violations were `CALLER_ERROR`s. Two more were cut short because their jars lay outside the checkout, which `upgrade` needs.

| seed | nodes | seconds | faults | violations |
|---|---|---|---|---|
| 3 | 3 | 40 | 5 of `backup`, `cut-site` and `kill` | None |
| 564151 | 5 | 150 | All, but `small-disks` took the whole time | 3, as the clients started, before any fault |
| 564151 | 5 | 60 | 4 of `full-disk` and `add-node` | None |
| 210801 | 3 | 150 | 8 of all | 2 just after all nodes had restarted, and 2 in a hot object's queue |
| 210802 | 3 | 150 | 12 of all | None |
| 210803 | 5 | 150 | 3 of all | None |
| 210804 | 3 | 150 | 9 of all | 4 in a hot object's queue |
| 210805 | 5 | 150 | 17 of all but the three longest and the restore | None |
| 210806 | 3 | 120 | 8 of all | None |

Seed 3 had once counted 33 errors, and now 26. Each was a call during its first episode, in which `kill` and `backup` each kill one node of three, and which is rightly excused.

The six in the queue wrote one of the hottest objects. All desks' writers of those committed about in order of arrival, some six a second, after 2 to 5.5 s and mostly two runs.
So no holder was stuck: about twenty threads queued for turns that the starved cores had slowed. Four of the six said "The sequencer has too much waiting", which is also the answer to a reservation that is cancelled or lapses.

## Left to do

- Have the run report how long each node's loop waited for a core, and which request a call was waiting on.
- Find what holds a hot object's writers after a fail-over. `./keelson torture --seconds 60 --seed 564151 --faults add-node` showed it on two cores, in one try of one.
- Find why elections follow one another so quickly there, although their timeout backs off.
