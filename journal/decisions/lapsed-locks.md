# Locks that lapse after a fail-over

**Problem.** A lease is 7 s. When thousands of workstations reconnect on few cores, cold code and TLS handshakes keep live ones away for longer, and they lost their locks. Yet a silent client must hold nobody up for over 10 s.

| option | verdict |
|---|---|
| Stop the log's clock while clients reconnect | A dead client would hold its colleagues up for that long |
| Reconnect faster | [Tried](../measurements/cpu-of-a-read.md#lost-locks-after-a-restart-of-all-nodes). Any gain only moves the number of clients at which it fails |
| The client locks again by itself, if the objects are unchanged | It cannot see that somebody else held a lock in between |
| A lock whose lease is over stays until somebody needs it, always | The simplest. But the manual tells programs that a lone client which was silent finds its lock gone, and tests hold it to that |
| **The same, for two minutes after an election or a lost node** | Kept |

**Rule.** At the start of its term, and when a link to a node fails, the leader logs a grace period for the present holders. A lease that runs out within it only *lapses*. The lock then keeps nobody out, and `lockHolder` does not show it.
Its holder's next renewal restores it, and its commits pass meanwhile. Any other client's write, lock or claim on one of its objects ends all of that holder's locks. So does the end of the period, or a lock request that would be refused for lack of room.

The ledger ends them itself as it applies the other client's command, so no path through the sequencer can forget to. A deferred commit does so when it is deferred.

**Figures.** 3,000 TLS workstations with a lock each, in one process, and three nodes, all on four cores of an overloaded machine. One run each.

| | locks lost, before | after | all at work again, before and after |
|---|---|---|---|
| The leader is killed | 2,920 | 0 | 9 and 6 s |
| All nodes restart | 3,000 | 0 | 32 and 39 s |

In the last run 708 calls still timed out. The rule does not make reconnecting faster.

**Costs.** While anybody holds a lock, each node looks up every written id in the table of locks.

**Tests.** In `LocksTest`: `aClientThatIsLateToReconnectAfterAFailOverKeepsALockThatNobodyNeeded` and `aLapsedLockKeepsNobodyOutAndIsThenLost`. `LapsedLocksTest` has the ledger's side.

## An independent model review

It found no way to commit on a lock whose objects somebody else had used, and none for a silent client's lock to keep others out beyond its lease. `LateHoldersTest` tries blind writes, undo, a lock or claim that is released again, and a namesake's write, each followed by a restart of all nodes.
Deferred commits, bulk loads, revocation and forgotten clients were only read. It found two faults, and that test showed both:

- **A lapsed lock was confirmed.** `isHeld` said true, and `lock` returned after a lost first answer, before any renewal had counted. A colleague's `lock` then succeeded at once, so two clients in contact had both just been told that they held the object. Commits were safe.
  The sequencer now answers both with a passing refusal until the lock is restored or ended. A commit without writes waits in the same way.
- **One client's request past its own 100,000 objects ended everybody's lapsed locks,** although that freed nothing for it. Only the shared limits do so now, and they still do not ask whether it would help.

By reading only: lapsed holders still count towards the lanes of all holders. That can refuse a live holder's 33rd concurrent commit for two minutes, but only once one name's holders have two million lanes.

The same review covered these:

| change | result |
|---|---|
| The scheduler counts time that a host takes | It also reported that time as used CPU: 99% for a thread that got 1%. The judge of slow nodes excuses a busy one for 5 s, or altogether if its peers are busy, where it names a starved one after 0.15 s. The report is CPU time again (`SchedulerTest`) |
| The index of reservations remembers its longest reader | No decision changed. A build that also ran the old searches, and compared, passed the tests of reservations, deferral and hot objects |
| Rounds only while commits are many, and refusals after 2 s | Read, with no finding. The simulation always uses rounds |
| `SixServersTest` and `CommitWindowTest` | Both have their first waits again. The peak lasts 1.5 s instead of 1, which is stricter |
| The replay of a log of 0.4.0 with staged writes | Five nodes of that release were killed under 16 writers of 1 KB to 2.4 MB a commit, and started with this build, twice. Every writer's last acknowledged commit was there and whole, after 11,377 in all |
