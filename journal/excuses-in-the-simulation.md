# The simulation's checkers excused more than the promises do

**Found by** a model review of the code, which listed the excuses that checkers gained while 0.5.0 was built.

| excuse | now | evidence |
|---|---|---|
| While any clock was wrong, any answer's round trip widened the allowed error | Only while the leader's own clock is wrong, as promised | `ClockExcusesTest.aSlowPeerBesideAWrongFollowerExcusesNoRefusalAndNoLargeError` fails with the old condition |
| One answer of over 300 ms then excused every refused time of the run | Only an error that can begin an epoch does, and not for times that a commit parts from that spell's earliest | The same test |
| The run's worst error applied to every time that was looked up | Only spells whose clocks may have shown or skipped that time count | `wrongClocksExcuseNoErrorInATimeThatTheyNeitherShowedNorSkipped` |
| Any silence of the clocks excused "before the first commit" | Only one that lasts until that call | No planted fault |
| Distant index keepers with small caches were moved near before the last wait | Removed | No planted fault |
| Beside a long bulk load, each client's probe had 40 long round trips free | First, all clients must at once commit something small within the minute, with nothing free. The larger probes keep their allowance | Forced into every storm with 5 s left, it passes 100 seeds. With no time left it fails 3 of 3 |
| Any full small disk excused a refusal by any shard | The shard that the refusal names must have a replica on a full disk | No planted fault |

Seeds 200,001 to 202,000 passed at the first run. They had 330 refused times, 414 undated commits and 52 filled disks. So the narrower checks uncovered no bug.

**Left.** After most clocks were wrong, any later time of that run may still be refused, where the promise names only those nearby, for 30 s, and in later outages.
A bulk load with a small cache may still outlast the minute while it keeps its pace.
