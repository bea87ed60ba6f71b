# The simulation's checkers excused more than the promises do

**Found by** a model review of the code, which listed the excuses that checkers gained while 0.5.0 was built.
What this entry calls left or missed was taken up later: see [the present state](seventeen-excuses.md).

| excuse | now | evidence |
|---|---|---|
| While any clock was wrong, any answer's round trip widened the allowed error | Only while the leader's own clock is wrong, as promised | `ClockExcusesTest.aSlowPeerBesideAWrongFollowerExcusesNoRefusalAndNoLargeError` fails with the old condition |
| One answer of over 300 ms then excused every refused time of the run | Only an error that can begin an epoch does, and not for times that a commit parts from that spell's earliest | The same test |
| The run's worst error applied to every time that was looked up | Only spells whose clocks may have shown or skipped that time count | `wrongClocksExcuseNoErrorInATimeThatTheyNeitherShowedNorSkipped` |
| After most clocks were wrong, any later time of the run could be refused | Only one that they may have shown or skipped, one within 30 s, or one beside a change of leader or a step of its clock, as `keelson log --help` says | `aJumpExcusesNoRefusalOfATimeLongAfterIt` checks the bound. No planted fault |
| Any silence of the clocks excused "before the first commit" | Only one that lasts until that call | No planted fault |
| Distant index keepers with small caches were moved near before the last wait | Removed | No planted fault |
| Beside a long bulk load, each client's probe had 40 long round trips free | First, all clients must at once commit something small within the minute, with nothing free. The larger probes keep their allowance | Forced into every storm with 5 s left, it passes 100 seeds. With no time left it fails 3 of 3 |
| Any full small disk excused a refusal by any shard | The shard that the refusal names must have a replica on a full disk | No planted fault |

Seeds 200,001 to 202,000 passed at the first run. They had 330 refused times, 414 undated commits and 52 filled disks. So the narrower checks uncovered no bug.

**Left.** A clock's error counts in both directions, so a step back by days also excuses the days that follow.
A bulk load with a small cache may still outlast the minute while it keeps its pace.

## Scripts that had been made easier

| what had changed | state |
|---|---|
| Moves were tried only with disks that fail when full | `FullNodesMoveTest.writesResumeOnceTwoReplicasHaveLeftDisksThatAreMerelyFull` has the plain case, and `ReliefTest` has it for the leaver. Salvage is still tried only on overfull disks |
| Three cases of `ClocksTest` expect undated commits | The promise dates a commit only while most of all clocks agree. The removed work is back, in `aWrongClockBesideALostLeaderDatesNothingUntilThatIsBack`. `ClusterClock` still has no test class of its own |
| Writes in the log were tried only beside an overfull replica | `LoggedWritesTest.smallCommitDoesNotReachAFullReplicaThroughTheLog` has a full one |
| Half of 64 questions about the log may be refused | Kept. Only an explicit refusal for overload passes, which is promised. All must now be answered beside the dead node, where some used to wait |
| `HistoryTest` lets a node go on fetching history until it can checkpoint | Not looked at |
| `SlowDisksTest` avoided a fetch from slow disks | Undone, and those cases pass on 52 seeds |
| `ErrorsTest` links its lambdas before it overflows the stack | **Left.** That bug is a known issue, with no test |
| `HeatTest` exempts a first attempt, `TrafficTest` lets quick bodies run twice, `LargerClusterTest` gives clients longer to leave the leader, and `DeckPlanTest` allows a distant read two round trips | Kept. Each bounds a cost, and checks results as before |
| The oracle does not hold an undo to an index's nodes, and a save that changes nothing needs no commit | Kept. It checks the keys |
| Three programs on snapshots have only simulated successors | **Left** |
| A slow request has no place after 2 s, a redo may give new ids, and one throttled replica may decline | **Left.** Each went with a known issue |

## Planted faults

An independent model tester read the narrowed checkers and found them within the promises. It then planted faults in the product, and ran random seeds but not the scripts.

| fault | result |
|---|---|
| A time needs one clock more than a majority | Caught in 2 seeds of 30 |
| Doubt after a jump lasts an hour | Caught in 1 of 700, by another rule. A seed averages 29 s, which the excuse of 30 s covers |
| A full disk never reports what it drops | **Missed** in 150 |
| Fetches go one call at a time | **Missed** in 100 and 200. `BulkLoad` allows a round trip for each object |
| Every fetch of over 8 pages waits 1.2 s | **Missed** in 200 |
