# Commits are dated by agreement, or not at all

**Problem.** After an outage that brought back three nodes of five, two fast clocks dated commits an hour ahead. With two nodes of three, a clock that had lost 4 s dated them early.
Eight earlier fixes had each added a guess: a median with ties, a time carried through silences, a time passed on by peers, and a file that carried it through restarts.
None can work, since nothing on a node tells a long outage from fast clocks.

**Rule.** A time counts only if most of all the clocks, heard just now, agree within a second. Otherwise the commit is undated, and the times around it are refused.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| Who reads the clocks | The leader alone asks all nodes, every 200 ms | Times rode on pulses, greetings and votes, between all pairs. Their delay was inferred from echoes, which the peer's monotonic clock could spoil. A question and its answer bound it exactly |
| Which time | One within 500 ms of a majority, and the leader's own if that will do | The leader's own whenever it is in a majority can be a whole second from every right clock |
| Slow links | An answer is a range as wide as its round trip, and agrees if any part of it does | Demanding the whole range dates nothing past round trips of 1 s |
| An answer that waited out a pause | It is narrowed by the answers before it. With none, it counts only once the peer has answered for as long | Taken as it is, a range of 10 s confirms a leader that is 5 s wrong |
| A new leader | It asks as it wins, so the answers come before its first entry commits. Its sequencer starts only then | Asking from the sequencer costs one more round trip, and leaves undated the deferred commits that it numbers first |
| When commits wait | Only after the time was lost for want of answers: 1 s once most voters are heard, 45 s in all | Waiting whenever clocks disagree would stall a cluster whose clocks are about a second apart |
| The mark | A command `Undated` in the log, a time of 0 in the commit's record, and an epoch for each stretch | No release stored a time of 0, so old records and ledger images keep their layouts |
| The API | `Commit.time()` throws an exception that names `isDated()` | `Optional` breaks every program that prints a time, also on healthy clusters. Null, the first choice, fails far from its cause or is stored as a time |

Staged writes, locks, claims and pins run on the log's clock, which leaders advance by their monotonic clocks. The history ages by `SteadyClock`. Neither reads the agreed time, and
`ClocksTest.leasesAndTheHistoryAgeAsUsualWhileCommitsAreUndated` keeps it so.

## What the simulation found

Its check used to allow the worst error of the whole run for every commit, and excused any wrong clock that was not outvoted. Now a commit is excused only by a spell that it overlaps.
A minority of wrong clocks allows 500 ms and a round trip, whoever is down. An undated commit needs a spell in which too few right clocks were heard.

The first version failed 5 of 400 seeds, all with needlessly undated commits.

- Four grew from one node. A node is added before it is started, so one clock of two was heard. See [added nodes](#added-nodes).
- In one, a new leader had three clocks of five, and then applied an entry that added a sixth node. Now it waits again.

One more in 2,000 had a single voter beside two learners, whose monotonic clock leapt. It waited only if it had lost most *voters*. Now it waits if it has lost most clocks.

After that 2,000 seeds passed. With the rule broken on purpose, so that one clock is enough, 22 of 300 fail.

One torture run had every time 5.8 s late, and more by 1% of each second, with no clock fault. The machine's own time of day was then measured gaining 0.5% on its monotonic clock, by which the run records.
The same seed passed while the two kept step, which proved nothing. Another run met a step of 79 s.

## An independent model review

**The torture rig was wrong, and not the product.** With `clock_gettime` wrapped so that the time of day steps by 5.7 s and then gains 1%, a run without faults gave 45 such findings, each late by just that error.
The nodes dated by the machine's time of day, as promised, and the checker judged by the monotonic clock. The nodes of a torture run now read the clock that it records by (`WallClock`), and the same run gives none.
Recording the machine's steps lost: a step back would then have to excuse refusals, so the check would be weakest when nobody had asked for a fault.

Two checks had become weaker, and are strict again:

- The torture run let one wrong clock excuse undated commits and refused times, although the others are a majority.
- The simulation let any silence of the clocks excuse every refused time of that run. Now no commit may lie between the two. 1,200 seeds pass.

`UndatedTimesTest` holds the refused times to exactly those around undated commits, on two to five nodes with fail-overs. It found no fault, nor did clocks that step and drift together.
Restores and drained nodes were only read and left to the simulation.

## Costs, and what is left

- With one node of three down and one clock wrong, commits used to get the time of the clock that had not been set. They are undated now, and the tests of that guess were replaced.
- The refused stretch reaches to the dated commits on both sides. After an idle weekend, one undated commit on Monday takes the weekend's times with it. Logging the last agreed time would narrow that.
- The doubt after most clocks are set forward is the leader's alone, and ends with its term.

`HeatTest.aCommitThatMustReserveIsToldOnlyOfWhatIsBeingRead` had failed once during this work. It failed with 14 of 40 seeds, so any change to the messages could tip it. Its reader's first attempt starts on a cold object and always loses,
and the test held only if the client noticed before sending. That one answer is now exempt, and 200 seeds pass.

## Added nodes

At first a node that had been added was left out of the count until it answered, so that a growing cluster kept its dates. Seed 1955 at `657de5c4` then dated commits two hours early.
The only node's clock was wrong, a second had been added, and for 0.1 s of that it was running with a right clock that had not been asked yet.

| option | result |
|---|---|
| Let the checker leave such a node out too (`cb705634`) | Reverted. It loosened a fault test to fit an exception to the rule |
| Count every node | Chosen. The seed passes at that commit with the checker unchanged, and the exception's code goes. A cluster that doubles has undated commits until a new node runs |

Seed 27 then left a commit undated 0.24 s after two added nodes had made three clocks of six too few. The leader's monotonic clock had jumped, which used up its wait of a second.
The time across a leap now counts for nothing in that wait.
